# The spare space check examined every copy on every tick

## Symptom

The model that tested the clients created 90,000 idle volumes on three servers. The event loops saturated, prepares timed
out, and their retries never ended. The previous release reached 120,000.

## Cause

`SpareSpaceMonitor::update` made two map lookups for each copy, five times a second, and again for writes near the limit.

## Fix

The monitor keeps each copy's claim and their sum. An update examines the copies with a write, a view or a release, and
256 others in turn for fills and merges. A rarer complete scan was not built: near the limit, writes would still trigger it.
The older walks of each tick remain, so an event loop still has a limit of copies.

## Test

`SpareSpaceMonitorTest` counts the examined copies.
