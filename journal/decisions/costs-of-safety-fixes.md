# Costs of the safety fixes in 0.3.0

Release 0.3.0 fixed many bugs that lost data, admitted a second writer or gave a wrong answer. Where safety conflicted with
speed or availability, it chose safety. This table records what each choice cost in that release. The rows on tags, anonymous
clients and holders describe the gateway's sessions, which [attachments](attachments.md) have since replaced.

| change | cost |
| --- | --- |
| A second etcd member confirms each read and append of the control log | One more round trip. A controller that reaches only one member cannot lead |
| Nothing proves a restarted etcd member's disk | Unless the others can commit, it waits for both of them or for `buddy vouch`, and no volume fails over |
| An etcd member verifies each database that it receives | One more process and one more download. If the sender fails meanwhile, commits pause for about 1.3 s. A member that keeps refusing a damaged one exits, and needs a restart |
| A restore serves nothing that it has not established | Connected guests continue. New connections, reconnects and changes wait for `control confirm` or `confirm-names` |
| Each log batch has a second header, and an intent record outside the log | Two more blocks per batch: a lone 4 KiB write costs 6.7 times its size instead of 4.4, in the simulator. The intent record raises the write p50 at depth 1 from 0.40 to 0.55 ms, and lowers 4 KiB writes/s at depth 128 by 21% (fio over NBD, one machine, median of 3 runs) |
| A seal confirms the end of each log | Up to 50 more block writes per second and store. A power loss of both members can report `writes_possibly_lost` without a loss. If both are truncated and one lacks a sealed batch, their volumes wait for `vouch --force` |
| One lost TCP segment is no failure | A silent server is detected after 220 ms and four round trips, not 150 ms |
| A descheduled leader may finish | After two takeovers without a record, the next waits 1.2 s |
| A new leader continues the recorded wait for an absent server | Time without a leader does not count, so a full copy can start up to `server_wait_seconds` later |
| Read repairs have a window | At most 512 KiB per round trip and source |
| Every gateway announces itself to a new primary | One request per open volume and failover, repeated until it is answered |
| Idle readers find a new primary without the controllers | During a control outage, 2 requests/s for each such volume |
| A restore keeps a store that it has skipped | That server is refused until the restore is repeated. A volume with two histories then needs `volume confirm --force`. A store from before an earlier restore is not quarantined for lacking later epochs, so only the backup's position reveals an old one |
| A volume gives up a partner that it cannot reach | A full copy once a link has been cut for `server_wait_seconds`, and more retained copies |
| A quarantined store counts against the capacity | A rebuild that fits nowhere else waits until that file is moved or deleted. One more thread per server |
| A full disk can still store its partners' last writes | Up to 64 MiB more per store file. A burst of writes waits for new space instead of using it |
| Repairs leave a store's reserves | On a full file system, a damaged block stays unrepaired until there is space, and each read fetches it from another copy |
| Temporary buddies' data counts against free space | During an outage, new volumes, growth, snapshots, moves and rollbacks are refused sooner. A fill that fits nowhere waits. Writes in flight to temporary buddies are limited to 1% of a disk, or 256 KiB per link |
| A live or moved holder keeps its volume | Another client's open waits 1 to 3 s beside an idle holder, and its first write up to 6 s if the holder then dies. A tool with a dead guest's tag keeps writers out while it is connected. A holder's reconnect takes one more commit |
| A paused client cannot keep a gateway's memory | While others wait for memory, an untagged local process is disconnected after 3 s without progress |
| A long queue is no lost partner | A dead connection stays open for up to 10 s. For 30 s after a congestion, a slow link keeps its pairs unless it is 400 ms slower than another |
| A slow pair with a backlog searches beyond its partners | A congested server opens more connections. Saturated lossy links cause 4.9 needless reconfigurations of 36 volumes instead of 3.1, in the simulator |
| A full backup detects write errors | It syncs after each write |
| Repairs and retransmissions count towards the re-copy budget | At a budget of 0, damage is repaired only when it is read. With very small packets, re-copy uses about 70% of its budget |
| A local guest keeps its volume while its process runs | After a gateway restart, a program that never reconnects holds it until it exits |
| An attach or a detach waits 3 s for a request that lacks space or an intact block | That request then fails. A rollback that needs an absent copy fails after 2 minutes |
| A snapshot is taken only while its command waits | A reset connection to the leader fails the command |
| A volume records its NBD clients | A commit for each open and its end, also a reader's. A remote reader that leaves without `DISC` makes the next rollback need `--force`. After a fenced anonymous writer, every gateway asks for tags |
| A deletion or a rollback reserves its volume | It needs a serving pair. If the command dies, clients wait for 10 s |
| A rollback verifies its blocks and reserves space first | It reads them twice, and is refused if a disk would pass 90% |
| A read error is no verdict | A store with an unreadable index or log end stays closed while the error lasts. A drain waits for an unreadable last version, and `EIO` comes 1 s later |
| A read of a damaged block waits for a restarting copy | Up to `server_wait_seconds` before `EIO` |
| A damaged `log_position` is not taken for a new one | That controller waits until the file is deleted |
| A rebuild moves a copy to another zone | One more partial copy for such a volume |
| The gateway keeps one order per volume, and the other fixes on the data path | Together 8% of 4 KiB random writes/s at depth 128, and 6% at depth 1, which is within the noise (fio over NBD, 3 servers on one machine, median of 4 runs) |
| Limits count per volume, with its snapshots | A snapshot's readers share the volume's limit within a gateway or client. A clone's reads count only towards its own |
| A backup verifies that its backing file is unchanged | The first run compares each existing chain with its snapshot |
| Reserved space outranks temporary buddies and snapshots | On a disk that is 98% reserved or filled, writes to a temporary buddy wait. Writes beyond a snapshot reservation wait or get `ENOSPC` |
| A failover follows the holder's path | A member that the holder or a reader does not reach delays its report by up to 5 s. For 2 s, only the holder can reverse a swap |
| An absent server may have the last copy | While a volume's other copies are absent, an empty replacement disk and an unforced removal are refused |
