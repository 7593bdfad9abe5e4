# A fenced anonymous writer kept reading

## Symptom

The model that fixed restores ran the simulator's seed 5828 at 26bfaf3. A guest reconnected, a library client attached,
and the guest's reads still succeeded. Its writes got `EPERM`.

## Cause

The [reconnect's new session](anonymous-writer-reconnect.md) counted as one that had never written, and such a client
may read after another's write.

## Fix

A session that may continue the last writer is fenced by another client's attach. That rule alone makes the seed pass at
26bfaf3.

## Test

`ExportOpenerTest.WriterInANewSessionNeverReadsItsSuccessorsWrites`.
