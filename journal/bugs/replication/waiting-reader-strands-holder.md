# A waiting reader gave the volume to a zone that received no large packets

**Found by** the model that tested the last fixes. The control leader's zone stopped receiving packets above 1,500 bytes, and
1 to 4 of 48 busy volumes stalled until that ended, in 6 of 12 runs.

**Cause.** Each of those volumes also had a reader on another gateway. Its complaint is a small packet, so it reached the
member inside the zone. That member then shortened its [wait for the holder](buddy-takes-volume-from-holder.md) from 5 s to
1 s, and replaced the outside member 0.7 s before a standby took over. A volume without a holder had the same fault: its
members never tested the path of its readers.

**Fix.** A client shortens the delay only once it has echoed a padded probe (`HolderPriority::probe_other_clients`). Without a
holder, the primary probes its last clients, and an idle buddy waits 5 s if an NBD client has the volume open. The original
script stalled in 2 of 5 runs before, and in 0 of 12 after. Their longest stalls were 3.1 to 4.9 s, at a load average of 70.
In the three runs that were traced, the takeover began 3.0 to 4.1 s after the first silent link.

**Cost.** A failover for a reader takes one more round trip.

**Wrong guesses.** The testing model guessed that the holder's small frames counted as `ClientPath::kActive`. A scenario for that
passed without a fix, as did one in which a refused holder's complaint reaches the impaired member. A log line in
`delay_report` then showed the reader.

**Left.** An idle buddy knows of no reader that lacks a client record. It still replaces the primary after 1 s, if that
reaches no leader by then.

**Test.** `LargePacketDropTest`, whose four cases failed without the fix.
