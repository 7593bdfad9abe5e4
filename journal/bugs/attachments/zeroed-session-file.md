# A zeroed sector of a session file hid a fenced guest

## Symptom

The model that tested the clients zeroed one sector. The gateway accepted the file, and a fenced guest overwrote newer
data.

## Cause

A zero slot counted as never used.

## Fix

In version 3, free slots have a checksum, and each slot counts the blocks that were completely written. A zero slot in
those is damage. A file that is entirely zero is like a [lost one](lost-session-file.md).

## Test

`test_session_file_with_a_zeroed_sector_refuses_every_client`, `ZeroedSessionFileTest`.
`ContinuesTheSessionsOfAVersion1File` and `ContinuesAndRecordsTheSessionsOfAVersion2File` load the earlier versions.
