# `resize --reconnect` succeeded although its notice was lost after the probe

**Found by** the model that tested the clients. The holder's gateway answered its probe, and was cut off while the primary still waited for
another client. The command exited with 0, and the holder's connection stayed open.

**Cause.** The [probe](lost-reconnect-notice.md) preceded the notice by up to 3 s, and nothing acknowledged the notice.

**Fix.** The primary probes each client again behind the notice, with the same priority, and accepts only an answer on a channel that
existed at the notice. A client that has detached needs none. Without an answer in 3 s, the command fails.

**Cost.** One more round trip and retry delay per command.

**Test.** `test_successful_resize_closes_the_connection_of_the_holder`.
