# An anonymous guest's reconnect waited twice for its silent connection

**Found by** the model that ran simulator sweeps: `--restore` seed 5701380 at commit c2829e6 stalled a guest for over 5 s.

**Cause.** The guest had abandoned a connection whose close never arrived. The open of its reconnect probed that connection for 3 s, and left
it open, because a reader must take nothing. The first write then started a new timeout of 3 s.

**Fix.** The probes continue after the first timeout, so a later wait ends at once if nothing has arrived in the last 3 s. A peer that
has answered since keeps its connection.

**Cost.** A rival on the same gateway that opens and writes at once takes a silent holder's volume after the documented 3 s, not 6 s.

**Tests.** `SilentAnonymousWriterTest.FirstWriteDoesNotRepeatTheProbeTimeoutOfItsOpen`, which failed without the fix, and
`RecoveredIdleWriterKeepsTheVolume`.
