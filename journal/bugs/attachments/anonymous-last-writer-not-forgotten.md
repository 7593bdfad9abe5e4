# `forget-clients` kept an anonymous last writer

**Found by** the model that tested the clients. After remote fio and the procedure that admits anonymous clients again, one
writer was admitted, and every later anonymous client was refused.

**Cause.** The command removed only fenced records. That of the last writer stayed, and the next write fenced it.

**Fix.** If no client is connected, the primary notes the anonymous records that are still current, and the attach that fences one
removes it. It cancels that if a client of that time sends a request or is connected at the attach, or if the session attaches again.

**Rejected.** Removing those records at once. The primary cannot tell an ended gateway from one that is cut off, whose running
guest would lose its record, and could later count as new at another gateway.

**Cost.** The note is in the primary's memory, so no stored format changes. After a failover before the next write, the command must be
repeated.

**Tests.** `test_forgetting_an_anonymous_last_writer_admits_every_later_one`, `ForgottenSessionTest`.
