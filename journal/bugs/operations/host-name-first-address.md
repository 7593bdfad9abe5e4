# Only a host name's first address was tried

## Symptom

The project's own reviews noted it. In a test whose names resolve to IPv6 and IPv4, with IPv6 dropped, no cluster
formed in two minutes.

## Cause

The next address was tried only after an error. Callers abandon a silent connection much earlier, and each retry
started with the first address.

## Fix

An address whose connection is abandoned before it is established moves to the end of the process's cached list, and
a refresh keeps that order.

## Test

`test_second_address_is_used_if_the_first_drops_packets` in `tests/test_host_names.py`.
