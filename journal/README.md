# Journal

The journal records why Buddy is built as it is. `decisions/` has one file for each design decision,
study or review: the problem, the options with their measurements, and the wrong guesses.
`bugs/AREA/` has one file for each bug: how it was found, its cause and its fix.

An entry describes the code at the time it was written. The [manual](../docs/architecture.md)
describes the present.

`scripts/index_journal.py` generates this index. Run it after you add or rename an entry.

## Decisions

- [Repeated and delayed administrative requests](decisions/administrative-requests.md)
- [Who may write a volume](decisions/attachment-ownership.md)
- [Ownership by attachments](decisions/attachments.md)
- [The depth of the store's background work](decisions/background-depth.md)
- [Baseline](decisions/baseline.md)
- [A heal that stays out of the guests' latency](decisions/calm-heal.md)
- [Cells in set-up, clients and commands](decisions/cell-commands.md)
- [Cells](decisions/cells.md)
- [Reviews of changed checkers and tests](decisions/checker-reviews.md)
- [A client's packets at the cut](decisions/client-packets-at-the-cut.md)
- [Retries and failure detection in the client](decisions/client-retries.md)
- [The client's window](decisions/client-window.md)
- [Clones read their template from both of its members](decisions/clone-reads-from-both-members.md)
- [The cluster version](decisions/cluster-version.md)
- [The controller's state holds only durable records](decisions/controller-state.md)
- [When a standby takes over](decisions/controller-takeover.md)
- [What the fixes of 0.5.0 cost one volume](decisions/cost-of-write-identities.md)
- [Costs of the safety fixes in 0.3.0](decisions/costs-of-safety-fixes.md)
- [Keeping damage local](decisions/damage-stays-local.md)
- [Data path: roofline and tuning](decisions/data-path.md)
- [Design review](decisions/design-review.md)
- [Failovers without DNS, and what we assume of etcd](decisions/dns-and-etcd.md)
- [The drill and the load generator](decisions/drill.md)
- [One device write for a lone write](decisions/end-marker.md)
- [Restarting an etcd member whose disk may be old](decisions/etcd-member-restart.md)
- [The io_uring event loop](decisions/event-loop.md)
- [Failover churn under overload](decisions/failover-churn.md)
- [One health estimate and one failover decision](decisions/failover-decision.md)
- [The failover of a full-size cell](decisions/failover-of-a-full-cell.md)
- [Audit of the fault tests](decisions/fault-audit.md)
- [Fencing everything at a dead host](decisions/fencing-a-gateway.md)
- [2,000 servers on separate machines](decisions/full-scale-runs.md)
- [Several event loops in one gateway](decisions/gateway-loops.md)
- [Replacing a gateway without closing a connection](decisions/gateway-replacement.md)
- [Attaching while I/O is outstanding](decisions/gateway-stalls.md)
- [The gateway under attachments](decisions/gateway-without-sessions.md)
- [Checks of slow servers and overcommit](decisions/gray-failures-and-overcommit.md)
- [Snapshots of several volumes at one instant](decisions/group-snapshots.md)
- [The processor cost of a heal](decisions/heal-cost.md)
- [A deadline for the heal](decisions/heal-deadline.md)
- [The heal of a full cell](decisions/heal-of-a-full-cell.md)
- [Which rules of failover and flow control are needed](decisions/heuristic-ablation.md)
- [Hops between zones](decisions/hops.md)
- [Writes to hot blocks](decisions/hot-blocks.md)
- [The cost of idle connections](decisions/idle-connections.md)
- [The independent check](decisions/independent-check.md)
- [Guests and snapshots in the independent check](decisions/independent-guest-check.md)
- [Independent test of groups, fences, overcommit, slow servers and the API](decisions/independent-test-of-operations.md)
- [Independent test of the changes for slow hosts, clones, imports and the store](decisions/independent-test-of-overload-changes.md)
- [A key for each process, revocation and rotation](decisions/keys-and-rotation.md)
- [The leader's work in a mass failover](decisions/leader-priorities.md)
- [Local clusters and configuration](decisions/local-clusters.md)
- [The cost of a lone write](decisions/lone-writes.md)
- [Storms on links with short queues](decisions/lossy-links.md)
- [Measurements of version 0.1.0](decisions/measurements-0.1.0.md)
- [Speed figures from the development of 0.3.0](decisions/measurements-0.3.0.md)
- [Scheduling index merges](decisions/merge-scheduling.md)
- [The NBD gateway: memory, reconnects and a real guest](decisions/nbd-gateway.md)
- [Making the schedules find the restart proof's defects](decisions/old-image-faults.md)
- [A restore continues one history](decisions/one-history-per-restore.md)
- [The outage runs of 0.4.0](decisions/outage-runs-0.4.0.md)
- [What keeps the overload goals out of reach](decisions/overload-limits.md)
- [Overload](decisions/overload.md)
- [Packets that serve no request](decisions/packet-census.md)
- [Two copies are never on one host](decisions/physical-hosts.md)
- [The stall of a planned handover](decisions/planned-handover.md)
- [Stalls that recovery caused](decisions/planned-stalls.md)
- [Overload of a server's processor](decisions/processor-shares.md)
- [A queue or a longer path](decisions/queue-or-path.md)
- [A quiet control log](decisions/quiet-control-log.md)
- [Rare schedules](decisions/rare-stalls.md)
- [The read barrier](decisions/read-barrier.md)
- [Reads without a lease](decisions/read-confirmation.md)
- [The read path, and deep queues through vhost-user-blk](decisions/read-path.md)
- [Finding the re-copy rate](decisions/recopy-feedback.md)
- [Budgets, feedback and partners](decisions/recovery-budgets.md)
- [Waiting, replay or a full copy](decisions/recovery-policies.md)
- [A reference run that can be trusted](decisions/reference-run.md)
- [A ceiling and a floor that follow the guests' load](decisions/replay-ceiling.md)
- [One-block frames fragment a replay's target](decisions/replay-frame-size.md)
- [Roles, leases and proposals on the server](decisions/replication-roles.md)
- [The stall bound for requests behind the first](decisions/request-backlog.md)
- [Regaining the speed of 0.1.0](decisions/request-costs.md)
- [The cost and the latency of a request in a full cell](decisions/requests-of-a-full-cell.md)
- [Restarts during an outage](decisions/restart-proofs.md)
- [Proving a volume's configuration after a restore](decisions/restore.md)
- [Admitting a lost disk again](decisions/returning-disks.md)
- [Capacity in simulated schedules](decisions/simulated-capacity.md)
- [Simulator: design and findings](decisions/simulator.md)
- [A client that is slow towards every server](decisions/slow-client.md)
- [Four suspected stalls on slow links](decisions/slow-links-within-the-bound.md)
- [Charging snapshots for what they hold](decisions/snapshot-space.md)
- [Snapshots, clones and rollback](decisions/snapshots.md)
- [The sum of the speed work on a full cell](decisions/speed-of-a-full-cell.md)
- [The speed goals of one volume: verdict](decisions/speed-verdict.md)
- [Stalls, the frozen source, and what was weaker than at `939eee5`](decisions/stall-bound-review.md)
- [The stall bound without an exception for repeated takeovers](decisions/stall-conditions.md)
- [The tail of the stall distribution](decisions/stall-tail.md)
- [Storage engine: write each block once](decisions/storage-engine.md)
- [Cleaning, pacing and the size of the file](decisions/store-cleaning.md)
- [What a cycle of checkpoint and cleaning costs a small store](decisions/store-cycle-costs.md)
- [File operations per write, in memory and on a disk](decisions/store-in-memory.md)
- [The store's index: sorted runs instead of radix trees](decisions/store-index.md)
- [Freeing space on a full file system](decisions/store-reserves.md)
- [Trims between snapshots](decisions/store-tombstones.md)
- [Takeovers from descheduled and overloaded leaders](decisions/takeover-of-slow-leaders.md)
- [The duration of the tests, and tests in real time](decisions/test-duration.md)
- [Upgrades with running guests](decisions/upgrades-with-guests.md)
- [One verdict, and figures per volume](decisions/verdict.md)
- [Serving vhost-user-blk](decisions/vhost-user.md)
- [Where the time goes in the outage at full size](decisions/where-the-time-goes.md)
- [Packets and device requests of a write](decisions/write-path.md)
- [Both members drop their last batch](decisions/writer-evidence.md)
- [The zone budget across cells](decisions/zone-budget-shares.md)

## Bugs: attachments

- [Two guests wrote through a socket-activated proxy](bugs/attachments/activated-proxy-two-writers.md)
- [A standby could not repeat its detach during an outage](bugs/attachments/announcement-during-detach.md)
- [A deletion ignored a standby whose announcement had timed out](bugs/attachments/announcement-timed-out.md)
- [`forget-clients` kept an anonymous last writer](bugs/attachments/anonymous-last-writer-not-forgotten.md)
- [An anonymous source's reconnect used up a migration's permit](bugs/attachments/anonymous-source-voids-standby.md)
- [An anonymous standby reconnected to a read-only export](bugs/attachments/anonymous-standby-read-only.md)
- [An anonymous writer could not reconnect although nobody else had written](bugs/attachments/anonymous-writer-reconnect.md)
- [A standby's delayed attach fenced the holder](bugs/attachments/attach-delayed-past-its-permit.md)
- [A gateway in another pid namespace took a stale guest for a new one](bugs/attachments/changed-client-identity.md)
- [A claim with the largest owner number made a volume read-only over NBD](bugs/attachments/claim-owner-overflow.md)
- [An anonymous guest's reconnect adds 3 s to a failover](bugs/attachments/claim-waits-after-a-slow-failover.md)
- [Attachment commands succeeded without a proof](bugs/attachments/commands-without-proof.md)
- [A killed gateway's delayed attach gave the only guest EPERM](bugs/attachments/delayed-attach-voids-a-claim.md)
- [An unforced deletion removed a volume that a client had written](bugs/attachments/deletion-races-open.md)
- [A volume was deleted under a guest whose gateway was stopped](bugs/attachments/deletion-under-absent-gateway.md)
- [An attach with an even client identifier rolled the volume back](bugs/attachments/even-client-identifier.md)
- [A volume forgot a fenced writer after 128 later ones](bugs/attachments/evicted-writer-counted-as-new.md)
- [A fence succeeded although servers of 0.4.0 had not named every candidate](bugs/attachments/fence-trusts-former-servers.md)
- [A fenced anonymous writer kept reading](bugs/attachments/fenced-anonymous-writer-reads.md)
- [A fenced gateway did not announce its readers](bugs/attachments/fenced-gateway-did-not-announce.md)
- [A fenced tag wrote again through a second gateway](bugs/attachments/fenced-tag-at-second-gateway.md)
- [A fenced vhost-user guest hung after a replacement or a crash of its gateway](bugs/attachments/fenced-vhost-user-guest-hangs.md)
- [A forced attach did not fence the holder under a handover permit](bugs/attachments/forced-attach-under-permit.md)
- [A gateway with `force_attach` refused a write because of a dead connection](bugs/attachments/forced-gateway-keeps-dead-writer.md)
- [`forget-clients` forgot a guest that was not fenced](bugs/attachments/forgotten-live-guest.md)
- [A tag's former process writes after a new session of that tag has written](bugs/attachments/former-tag-user-survives-a-new-session.md)
- [A gateway's restart during a migration corrupted a vhost-user guest's memory](bugs/attachments/gateway-restart-during-a-migration-lost-dirty-pages.md)
- [The guest of a deleted volume wrote its successor](bugs/attachments/guest-of-deleted-volume.md)
- [Another client took the volume just after its holder had reconnected](bugs/attachments/handshake-precedes-attach.md)
- [An idle holder without routes lost its volume after a dropped connection](bugs/attachments/holder-without-routes.md)
- [Another writer took an idle guest's volume after a gateway restart](bugs/attachments/idle-guest-lost-its-volume.md)
- [After `qemu-img info` on its tag, a migration's source overwrote the destination](bugs/attachments/inspected-source-counts-as-new-process.md)
- [A killed idle holder made the next client's export read-only](bugs/attachments/killed-idle-holder.md)
- [A gateway forgot its clients when its listen address changed](bugs/attachments/listen-address-change.md)
- [Stale clients that had been filed as assumptions](bugs/attachments/losses-filed-as-assumptions.md)
- [A gateway without its session file took a stale guest for a new one](bugs/attachments/lost-session-file.md)
- [A vhost-user guest that migrated before it had seen a resize kept its old size](bugs/attachments/migrated-guest-missed-a-resize.md)
- [A migration back to the first gateway gives its source `EPERM`](bugs/attachments/migration-back-refuses-its-source.md)
- [A migration that kept its tag completed, and then got `EPERM`](bugs/attachments/migration-inherits-void-claim.md)
- [A tag that moved to another gateway lost its volume, or ended a migration](bugs/attachments/moved-tag-lost-its-rights.md)
- [The next volume of a name inherits its clients](bugs/attachments/name-inheritance.md)
- [A restarted gateway recorded a tag's outdated session again](bugs/attachments/outdated-tag-recorded-again.md)
- [A killed anonymous client locked out later ones for good](bugs/attachments/permanent-anonymous-record.md)
- [A failover restarted the timeout of a handover permit](bugs/attachments/permit-timeout-restarted.md)
- [An anonymous guest's reconnect waited twice for its silent connection](bugs/attachments/probe-timeout-ran-twice.md)
- [A proxy's child in another pid namespace counted as a new client](bugs/attachments/proxy-child-in-another-pid-namespace.md)
- [A proxy or its relay counted as a client](bugs/attachments/proxy-counted-as-client.md)
- [Two guests wrote through a proxy that listened in a container](bugs/attachments/proxy-with-foreign-listener.md)
- [Three faults of QEMU that a gateway cannot repair](bugs/attachments/qemu-loses-its-vhost-user-device.md)
- [A reader's open failed the writes of a holder that was disconnecting](bugs/attachments/reader-aborts-disconnecting-writer.md)
- [A reader took the disk of a guest whose network was interrupted](bugs/attachments/reader-disconnects-silent-writer.md)
- [A rollback succeeded beside a reader that had missed a failover](bugs/attachments/reader-missed-a-failover.md)
- [The records of unidentified readers refused backups](bugs/attachments/reader-records-refuse-too-much.md)
- [Readers evicted a fenced writer from the volume's records](bugs/attachments/readers-evict-fenced-writer.md)
- [A standby whose write was refused kept the volume from everyone](bugs/attachments/refused-standby-never-detaches.md)
- [A remote source cannot reconnect beside its destination](bugs/attachments/remote-source-refused-beside-its-destination.md)
- [A repeated permit survived its handover](bugs/attachments/renewed-permit-survives-handover.md)
- [A revoked destination stops its killed source from starting again](bugs/attachments/revoked-destination-blocks-restart.md)
- [A revoked destination fences a connected source that has moved](bugs/attachments/revoked-destination-fences-moved-source.md)
- [A second VM wrote through the vhost-user socket of a paused VM](bugs/attachments/second-vm-used-the-socket-of-a-paused-vm.md)
- [A guest of a shared export got EPERM after a gateway restart](bugs/attachments/shared-export-rival-claim.md)
- [An idle reader of a shared export made later guests get EPERM](bugs/attachments/shared-export-void-claim.md)
- [A tagged guest's volume was deleted after its proxy had restarted](bugs/attachments/tag-ended-with-its-proxy.md)
- [Two VMs with one tag overwrote each other](bugs/attachments/two-guests-with-one-tag.md)
- [Two waits for one dead holder exceeded the stall bound](bugs/attachments/two-waits-for-a-dead-holder.md)
- [A change of attachments could abort servers, or block a gateway](bugs/attachments/unchecked-change-requests.md)
- [An unlock dropped the marker of a current reader](bugs/attachments/unlock-drops-a-current-marker.md)
- [A reader continued on rolled-back data after an unlock or the upgrade](bugs/attachments/unlock-erases-current-readers.md)
- [An unlock kept the record of a deleted snapshot](bugs/attachments/unlock-keeps-a-simultaneous-snapshot.md)
- [A rollback changed the data under a reader that the primary did not know](bugs/attachments/unrecorded-reader.md)
- [Two guests kept writing an export that was no longer shared](bugs/attachments/unshared-export-two-writers.md)
- [The upgrade from 0.3.0 dropped records, and guessed who each client was](bugs/attachments/upgrade-guessed-former-clients.md)
- [After an upgrade, another writer fenced an idle local guest](bugs/attachments/upgraded-idle-guest.md)
- [A vhost-user guest of a deleted volume hung after its gateway's restart](bugs/attachments/vhost-user-guest-of-a-deleted-volume-hung.md)
- [The group could list the secret vhost-user sockets, and a reload kept its access](bugs/attachments/vhost-user-sockets-had-the-wrong-modes.md)
- [The wait for a connected holder counted as its absence](bugs/attachments/wait-counted-as-absence.md)
- [A zeroed sector of a session file hid a fenced guest](bugs/attachments/zeroed-session-file.md)

## Bugs: clients

- [Thousands of broken sessions stalled a gateway's other volumes](bugs/clients/broken-tags-stall-a-gateway.md)
- [A cached route shrank a vhost-user disk](bugs/clients/cached-route-shrank-a-vhost-user-disk.md)
- [Callbacks of two clients deadlocked](bugs/clients/callbacks-of-two-clients.md)
- [The Cinder driver deletes and detaches by name](bugs/clients/cinder-driver-acts-on-names.md)
- [The Cinder driver does not recover from seven ordinary failures](bugs/clients/cinder-driver-after-failures.md)
- [A client without controllers lost its volume to a moved copy](bugs/clients/client-without-controllers-loses-moved-volume.md)
- [A write of a closed connection reverted a newer one](bugs/clients/closed-connection-reverts-write.md)
- [One of two concurrent `detach()` calls failed at once](bugs/clients/concurrent-detach-fails.md)
- [An abandoned connection's delayed write reverted a newer one](bugs/clients/delayed-write-on-loopback.md)
- [A callback crashed when it used a volume whose destructor waited for it](bugs/clients/destructor-callback-crash.md)
- [`~Volume` waits for a callback that submits without end](bugs/clients/destructor-waits-for-endless-callbacks.md)
- [A detach could not be repeated after a timeout](bugs/clients/detach-cannot-be-repeated.md)
- [A detach waited behind a partial write of a damaged block](bugs/clients/detach-waits-for-a-repair.md)
- [libnbd's shutdown discarded the reads before its `DISC`](bugs/clients/disconnect-discards-split-read.md)
- [A reload to 0.4.0 during a migration got an intact guest refused](bugs/clients/downgrade-during-migration.md)
- [The gateway aborted when it would log export_needs_tag](bugs/clients/export-needs-tag-abort.md)
- [A fenced vhost-user guest got no error](bugs/clients/fenced-vhost-user-guest-waits.md)
- [A gateway's first open took 7 s in an outage of the leader's zone](bugs/clients/first-open-awaits-gateway-report.md)
- [Writes of two connections changed their order while the volume attached](bugs/clients/first-write-order.md)
- [A killed client with a full buffer kept its limited volume](bugs/clients/killed-client-with-a-full-buffer.md)
- [libnbd refused the unaligned requests that the manual allows](bugs/clients/libnbd-refuses-unaligned-requests.md)
- [Some library calls ignored `io_timeout`](bugs/clients/library-calls-ignore-io-timeout.md)
- [The client library crashed its program if it connected during exit()](bugs/clients/library-crashes-during-exit.md)
- [A second gateway gets a volume's whole limit again](bugs/clients/limit-per-gateway.md)
- [A reader of a volume with a limit stopped a VM from starting](bugs/clients/limited-reader-blocks-guest.md)
- [A connected client's long zeroing blocked every open](bugs/clients/long-write-of-a-limited-volume-blocks-opens.md)
- [A lookup failed at the deadline of an earlier one](bugs/clients/lookup-inherits-deadline.md)
- [`resize --reconnect` misses a gateway that is cut off](bugs/clients/lost-reconnect-notice.md)
- [A paused TCP client lost its volume to a second client](bugs/clients/paused-tcp-client-counted-as-dead.md)
- [Proxy detection blocked a gateway's first loop](bugs/clients/proxy-detection-blocks-gateway-loop.md)
- [An attach failed the writes for which a detach was waiting](bugs/clients/reattach-fails-writes.md)
- [A new connection reset a volume's limit](bugs/clients/reopen-resets-rate-limit.md)
- [On a shared export, a remote guest's delayed write reverted a newer one](bugs/clients/shared-export-delayed-write.md)
- [A slow reader was closed as stalled](bugs/clients/slow-reader-closed-as-stalled.md)
- [The close of a paused reader locked out later clients](bugs/clients/stall-close-leaves-broken-session.md)
- [VOLUME+TAG@NAME opened the volume instead of the snapshot](bugs/clients/tag-before-snapshot-name.md)
- [A tag could not get a remote backup past a refusal](bugs/clients/tag-with-two-snapshot-connections.md)
- [A detach waited for the volume's rate limit](bugs/clients/throttled-detach.md)
- [An unavailable volume took the client's only probe](bugs/clients/unavailable-volume-takes-the-probe.md)
- [`resize --reconnect` succeeded although its notice was lost after the probe](bugs/clients/unconfirmed-reconnect-notice.md)
- [The packaged gateway locked out libnbd programs](bugs/clients/unprivileged-gateway-libnbd.md)
- [Unread replies held a gateway's memory, and a killed client then kept its volume](bugs/clients/unread-replies-hold-gateway-memory.md)
- [The client's window took a longer path for a queue](bugs/clients/window-takes-longer-path-for-queue.md)
- [A write inside the new size failed just after `resize_volume`](bugs/clients/write-after-resize-out-of-range.md)
- [A killed client's zeroing blocked every open](bugs/clients/zeroing-of-a-killed-client-blocks-opens.md)

## Bugs: control-plane

- [Two overloaded disks swapped hundreds of roles when they briefly counted as healthy](bugs/control-plane/brief-recovery-swaps-overloaded-pairs.md)
- [A client that reached only the standbys did not find a new pair](bugs/control-plane/client-reaches-only-standbys.md)
- [A rolling restart of the controllers restarted the wait for a dead server](bugs/control-plane/controller-restart-resets-wait.md)
- [A large damage report aborted every controller](bugs/control-plane/damage-report-exceeds-record.md)
- [An empty disk was refused although volumes waited for a buddy](bugs/control-plane/empty-disk-refused-while-volumes-wait.md)
- [A failed takeover delayed the next one for two minutes](bugs/control-plane/failed-takeover-uses-allowance.md)
- [A takeover that lost a race waited another 1.5 s](bugs/control-plane/lost-takeover-restarts-isolation-timeout.md)
- [Messages above 16 MiB aborted controllers and servers](bugs/control-plane/message-exceeds-frame.md)
- [A name resolved to the wrong cell while the root was silent](bugs/control-plane/names-without-the-root.md)
- [A new NBD client cannot open a healthy volume without the control plane](bugs/control-plane/new-client-needs-the-control-plane.md)
- [A new volume never started on a primary that reached no other server](bugs/control-plane/new-volume-on-a-server-without-peers.md)
- [An optional swap stopped healthy volumes for an outage of etcd](bugs/control-plane/optional-change-without-the-log.md)
- [An entry above 512 KiB aborted every controller](bugs/control-plane/oversized-log-entries.md)
- [With 90,000 copies on an event loop, a restart never finished](bugs/control-plane/reconfigurations-time-out-together.md)
- [Relayed requests depose the leader](bugs/control-plane/relayed-requests-depose-the-leader.md)
- [An unforced removal gave up the last copy](bugs/control-plane/removal-counted-failed-disk.md)
- [A removal released a restarted member without a vouch](bugs/control-plane/removal-released-restarted-member.md)
- [A repeated removal made a running server active again](bugs/control-plane/repeated-removal-readmitted-server.md)
- [A server that reached only the standbys got no failover](bugs/control-plane/server-reaches-only-standbys.md)
- [A change of leader ended the wait of a mass outage](bugs/control-plane/takeover-ends-outage-wait.md)
- [A change of leader ended the wait that follows an outage or maintenance](bugs/control-plane/takeover-shortens-restarted-wait.md)
- [`buddy vouch` released nothing under a new leader](bugs/control-plane/vouch-before-registration.md)

## Bugs: etcd

- [A name was taken for the identity of an etcd member or a controller](bugs/etcd/control-name-taken-for-identity.md)
- [A crash made an intact etcd disk count as damaged](bugs/etcd/etcd-applies-before-storing.md)
- [A btrfs snapshot of an etcd disk counted as proven](bugs/etcd/etcd-btrfs-snapshot-proven.md)
- [One damaged or read-only etcd member kept the other two from starting](bugs/etcd/etcd-damaged-member-blocks-start.md)
- [An etcd disk from before a restore outranked the current ones](bugs/etcd/etcd-disk-from-before-restore.md)
- [An etcd member's file was refused as `--config`](bugs/etcd/etcd-file-refused-as-config.md)
- [A membership change left etcd without a majority](bugs/etcd/etcd-join-needed-its-own-vote.md)
- [etcd copied its leader's damaged database to a lagging member](bugs/etcd/etcd-lagging-member-copies-damage.md)
- [An etcd member outlived the launcher's child](bugs/etcd/etcd-launcher-child-unsupervised.md)
- [etcd launchers on busy hosts never reached each other](bugs/etcd/etcd-launcher-probe-timeout.md)
- [`--sole-survivor` crashed on a learner's disk](bugs/etcd/etcd-learner-as-sole-survivor.md)
- [An etcd member that resumes from an old memory image votes with its old log](bugs/etcd/etcd-old-memory-image.md)
- [One damaged etcd member gave two leaders of one term](bugs/etcd/etcd-one-member-commits.md)
- [etcd files that were overwritten in place were proven, and unsafe versions ran](bugs/etcd/etcd-overwritten-files-and-versions.md)
- [A member that refused its leader's database kept the intact member from starting](bugs/etcd/etcd-refusal-blocks-intact-member.md)
- [A rolling restart copied one etcd member's damage to all three](bugs/etcd/etcd-rejoin-copies-damage.md)
- [An etcd member whose blocks were reverted counted as current](bugs/etcd/etcd-reverted-blocks-proven.md)
- [A database with skipped entries spread to a lagging member](bugs/etcd/etcd-skipped-entries-spread.md)
- [The watchdog interrupted a slow election](bugs/etcd/etcd-slow-election-interrupted.md)
- [No member could join a sole survivor whose address had changed](bugs/etcd/etcd-sole-survivor-at-new-address.md)
- [Deleted controllers kept their etcd votes, while the verdict was healthy](bugs/etcd/etcd-unconfigured-votes.md)
- [The verification of a received database blocked the remaining majority](bugs/etcd/etcd-verification-blocked-majority.md)
- [An etcd member cannot rejoin after hosts have exchanged addresses](bugs/etcd/exchanged-control-addresses.md)
- [Hedged requests kept a slow etcd overloaded](bugs/etcd/hedges-overload-slow-etcd.md)
- [A raised `consistent_index` skipped the entries that replaced uncommitted ones](bugs/etcd/raised-consistent-index.md)
- [A replaced control host took the etcd membership back](bugs/etcd/replaced-host-takes-membership.md)

## Bugs: keys

- [A forged ticket made every later change expire](bugs/keys/forged-ticket-ends-all-changes.md)
- [A deleted snapshot could be read and cloned through its import](bugs/keys/import-is-visible-through-its-snapshot.md)
- [A read-only key blocked every leader](bugs/keys/one-key-blocks-the-leader.md)
- [A server acted on requests before it had checked their key](bugs/keys/request-has-effects-before-its-check.md)
- [A revoked administrator's key could vouch for etcd members](bugs/keys/revoked-key-vouches.md)
- [A gateway without attachments learned volumes' names, and falsified their status](bugs/keys/unattached-gateway-changes-status.md)
- [Guest metrics and new gateways' keys were open by default](bugs/keys/wide-defaults.md)

## Bugs: operations

- [The documented way to add a cell failed at its last step](bugs/operations/added-cell-stops-rolling-restart.md)
- [The API executed requests whose callers had given up](bugs/operations/api-executes-abandoned-requests.md)
- [The API reported an existing attachment and a volume as absent](bugs/operations/api-reports-existing-objects-as-absent.md)
- [`control backup` replaced any file](bugs/operations/backup-replaces-any-file.md)
- [A volume counted as healthy while its client reached neither member](bugs/operations/client-reaches-neither-member.md)
- [A daemon did not start with a closed standard error](bugs/operations/closed-standard-error.md)
- [A slow command reached a later volume of the same name](bugs/operations/command-reaches-later-volume.md)
- [Of two concurrent relative resizes, one growth was lost](bugs/operations/concurrent-relative-resize.md)
- [Concurrent vhost-user attaches through the API waited for 10 s and failed](bugs/operations/concurrent-relayed-requests-replaced-each-other.md)
- [A daemon died when the reader of its log exited](bugs/operations/daemon-dies-of-sigpipe.md)
- [A daemon whose log was a full pipe never exited](bugs/operations/daemon-hangs-on-full-log-pipe.md)
- [The dashboard omits volumes](bugs/operations/dashboard-omits-volumes.md)
- [A dead gateway leaves the verdict](bugs/operations/dead-gateway-is-forgotten.md)
- [Degraded volumes without an alert, and unknown ones as degraded](bugs/operations/degraded-alert-restarts.md)
- [Three rules misjudge a server that reaches no controller](bugs/operations/disconnected-server-counts-as-stopped.md)
- [The time to heal is too high at first](bugs/operations/early-time-to-heal.md)
- [`--force=` with an empty value forced](bugs/operations/empty-force-value.md)
- [`status --wait` waited for a move that could not start](bugs/operations/endless-wait-for-one-zone.md)
- [Stored and cached IP addresses led to the wrong host](bugs/operations/exchanged-host-addresses.md)
- [A command exited with 0 although its output was not written](bugs/operations/failed-output-exits-with-zero.md)
- [`cluster start` showed a warning instead of the error that had ended a daemon](bugs/operations/fatal-error-preceded-the-last-log-records.md)
- [A fence of the API outlasted its caller](bugs/operations/fence-outlasts-its-caller.md)
- [Some findings name no server](bugs/operations/findings-without-server-names.md)
- [The gateway's unit under a real systemd](bugs/operations/gateway-unit-under-systemd.md)
- [`socket_group_access` had no effect in a directory that the gateway created](bugs/operations/group-cannot-reach-socket.md)
- [`healthy` while no volume serves](bugs/operations/healthy-without-service.md)
- [A hold-down was reported as a lack of space](bugs/operations/hold-down-reported-as-no-space.md)
- [Every gateway is called "buddy"](bugs/operations/holder-lacks-gateway-name.md)
- [Only a host name's first address was tried](bugs/operations/host-name-first-address.md)
- [The HTTP servers trust their library's limits](bugs/operations/http-limits-of-the-library.md)
- [A hung primary with an incomplete buddy stalled for 10 s](bugs/operations/hung-primary-counted-as-serving.md)
- [A repeated `buddy init` deleted stores and session files](bugs/operations/init-deletes-stores.md)
- [`buddy init` renamed the processes after a deleted entry](bugs/operations/init-renames-processes.md)
- [The key procedures use an outdated inventory](bugs/operations/key-procedures-use-an-old-inventory.md)
- [The documented replacement of the keys was refused](bugs/operations/key-replacement-is-refused.md)
- [`load_high` misses one busy server](bugs/operations/load-high-uses-mean.md)
- [A server with fewer loops stayed down](bugs/operations/lowered-loops-left-absent-disk.md)
- [Messages that named a wrong cause or bound](bugs/operations/misleading-messages.md)
- [Every new volume made the list of a gateway's volumes fail](bugs/operations/new-volume-fails-list-by-gateway.md)
- [Three documented procedures lacked a step](bugs/operations/procedures-lack-steps.md)
- [A controller of the previous release led, and no command said so](bugs/operations/refusing-leader-is-not-named.md)
- [A read that awaited a repair was reported as a failed client link](bugs/operations/repair-wait-blames-the-client-link.md)
- [`drain` succeeded on the record of a retired server in another cell](bugs/operations/retired-record-passes-for-a-server.md)
- [`volume show` waited for an absent member while both ran](bugs/operations/running-member-described-as-absent.md)
- [The first `volume show` reported a silent holder as connected](bugs/operations/silent-holder-shown-as-connected.md)
- [A serving volume counted as unavailable when only the leader lost a member](bugs/operations/silent-server-counts-as-down.md)
- [A slow etcd has no finding](bugs/operations/slow-etcd-has-no-finding.md)
- [Standbys that could not lead counted as up](bugs/operations/standby-that-cannot-lead-is-healthy.md)
- [`status` counts a controller as up although no server knows it](bugs/operations/standby-unknown-to-servers.md)
- [`status --wait` ignored etcd](bugs/operations/status-wait-ignores-etcd.md)
- [ok-to-stop said yes beside a cut link](bugs/operations/stop-ignores-cut-links.md)
- [ok-to-stop said yes beside three further faults](bugs/operations/stop-ignores-further-cut-links.md)
- [Some sizes with a unit are not rounded](bugs/operations/unrounded-volume-sizes.md)
- [Some usage errors exit with 1](bugs/operations/usage-error-exit-status.md)
- [`status --wait` ignores a volume with both members in one zone](bugs/operations/wait-ignores-one-zone.md)
- [`status --wait` succeeds before a restore](bugs/operations/wait-succeeds-before-restore.md)
- [Messages and the manual gave advice that did not work](bugs/operations/wrong-advice-in-messages-and-the-manual.md)

## Bugs: recovery

- [A pair with a backlog never found a timely server beyond its partners](bugs/recovery/backlog-misses-unmeasured-link.md)
- [A client that had lost the primary waited for the other copy's hold-down](bugs/recovery/blocked-client-waits-for-hold-down.md)
- [Heals at 70% use with mixed sizes stall busy volumes](bugs/recovery/bulk-window-starves-busy-volume.md)
- [A copy tried unreachable candidates in a cycle](bugs/recovery/candidates-tried-in-a-cycle.md)
- [Writes wait if the only spare server holds a diverged copy](bugs/recovery/diverged-spare-blocks-writes.md)
- [The drain of a slow or full server waited for 15 minutes](bugs/recovery/drain-awaits-full-server.md)
- [A drain's copy restarted from block 0](bugs/recovery/drain-restarts-from-block-zero.md)
- [A drain succeeded when the server's disk was lost](bugs/recovery/drain-succeeded-after-disk-loss.md)
- [A drain swapped the roles without end](bugs/recovery/drain-swaps-roles-without-end.md)
- [A drain to the leaving copy's host never ended](bugs/recovery/drain-target-on-the-leaving-host.md)
- [The writes of a dead temporary buddy kept one copy](bugs/recovery/expired-temporary-buddy.md)
- [Writes on a failed temporary buddy kept one copy](bugs/recovery/failed-disk-counted-as-redundancy.md)
- [A fill rebuilt its first frame without end](bugs/recovery/fill-first-frame-livelock.md)
- [A fill skipped a frame that its target had refused](bugs/recovery/fill-skips-refused-frame.md)
- [A frozen source exceeds a lowered budget (open)](bugs/recovery/frozen-source-budget.md)
- [Imports exceed the budget of their source's server](bugs/recovery/imports-exceed-source-budget.md)
- [A drain gave up the only copy that the writer reached](bugs/recovery/move-strands-writer.md)
- [A rebalancing move swapped the roles without end](bugs/recovery/move-swaps-roles-without-end.md)
- [Writes hung after three temporary buddies](bugs/recovery/no-fourth-temporary-buddy.md)
- [A zone's outage can saturate one server's processor](bugs/recovery/outage-saturates-one-processor.md)
- [An overload of hosts outlasted its cause](bugs/recovery/overload-outlasts-its-cause.md)
- [A quiet volume's write to a temporary buddy waited behind every busy volume](bugs/recovery/quiet-volume-waits-for-the-window.md)
- [A rebuild waited although the cluster had space](bugs/recovery/rebuild-fits-no-disk.md)
- [A rebuild ignored the only disk with space](bugs/recovery/rebuild-ignores-partial-copy.md)
- [A rebuild keeps a target that the survivor cannot reach](bugs/recovery/rebuild-keeps-unreachable-target.md)
- [A rebuild put both copies into one zone](bugs/recovery/rebuild-stayed-in-one-zone.md)
- [The planner repeated a rejoin over a cut link without end](bugs/recovery/rejoin-behind-cut-link.md)
- [Background repairs ignored the re-copy budget](bugs/recovery/repairs-outside-the-budget.md)
- [A replay falls to 16 KiB/s when its path becomes longer](bugs/recovery/replay-behind-longer-path.md)
- [One slow host made a cell of 252 servers open every link](bugs/recovery/slow-rack-opens-every-link.md)
- [A throttled disk was confirmed late, or never](bugs/recovery/slow-reads-and-writes-cancel.md)
- [A volume with both members on slow servers stayed slow](bugs/recovery/two-slow-members.md)
- [Retransmissions and small packets exceeded the re-copy budget](bugs/recovery/uncharged-retransmissions.md)
- [A drain kept a target behind a link that dropped large packets](bugs/recovery/undelivered-fill-counts-as-progress.md)
- [A copy was released while its intact block was unreadable](bugs/recovery/unreadable-source-is-released.md)
- [A fill of only zeroed ranges counted as stalled](bugs/recovery/zero-only-fill-counts-as-stalled.md)

## Bugs: replication

- [A brief read error of the only intact copy fails a read](bugs/replication/brief-read-error-fails-a-read.md)
- [A buddy that the holder could not reach took the volume](bugs/replication/buddy-takes-volume-from-holder.md)
- [A buddy took a volume from a guest that had only read](bugs/replication/buddy-takes-volume-from-reader.md)
- [Shared writers of one block exceeded the stall bound without a fault](bugs/replication/contending-writers-take-turns.md)
- [A damaged tail entry stops a whole volume](bugs/replication/damaged-tail-waits.md)
- [A shared NBD writer's repetitions went unrecognized, and its new writes failed](bugs/replication/deliveries-of-nbd-replies.md)
- [A write that both sealed logs had lost was reverted](bugs/replication/erased-sealed-logs.md)
- [A failed write reverted another shared writer's later write](bugs/replication/failed-write-after-write.md)
- [A failed write took effect after another client's read](bugs/replication/failed-write-follows-a-later-read.md)
- [After a false vouch, a copy could lack a block unnoticed](bugs/replication/false-vouch-leaves-a-gap.md)
- [A forced vouch reverts writes that the running buddy holds](bugs/replication/forced-vouch-drops-longer-log.md)
- [Any key could declare a truncation harmless](bugs/replication/forged-writer-evidence.md)
- [The idle writer of a lost write was not fenced after a failover or a reload](bugs/replication/idle-writer-of-a-lost-write.md)
- [A zone that received no large packets kept volumes from their guests](bugs/replication/large-packet-drop-strands-guest.md)
- [A lost segment is taken for a lost server](bugs/replication/lost-segment-taken-for-lost-server.md)
- [A writer that knew of a lost write was served the older data](bugs/replication/lost-write-of-a-surviving-writer.md)
- [A multi-queue vhost-user write took effect twice after a gateway's crash](bugs/replication/overtaken-repetition.md)
- [A member that could send no large packets took volumes and then stalled them](bugs/replication/probe-blocks-replies-of-impaired-member.md)
- [A queue of seconds is taken for a lost partner](bugs/replication/queue-taken-for-lost-partner.md)
- [A read failed while the copy with the intact block restarted](bugs/replication/read-fails-during-restart.md)
- [Reads of a corrupt region flooded the buddy with repair requests](bugs/replication/read-repair-storm.md)
- [A write that another client had read was dropped on its writer's word](bugs/replication/read-write-dropped-as-harmless.md)
- [A reader moved the primary away from the guest](bugs/replication/reader-moves-primary.md)
- [In a partition, a volume left its writer](bugs/replication/reader-takes-volume-from-writer.md)
- [The first fix of repeated writes had two gaps and three regressions](bugs/replication/repeated-write-follow-ups.md)
- [A primary could not recognize a repeated write](bugs/replication/repeated-write.md)
- [Volumes stall while another program saturates their only disk](bugs/replication/saturated-shared-disk.md)
- [A buddy that stored no entry was never replaced](bugs/replication/stalled-buddy-is-never-replaced.md)
- [A true vouch reports `writes_possibly_lost` (open)](bugs/replication/true-vouch-reports-possible-loss.md)
- [A truncated log overrode the partner's copy of an acknowledged write](bugs/replication/truncated-log-overrides-unreadable-write.md)
- [A waiting reader gave the volume to a zone that received no large packets](bugs/replication/waiting-reader-strands-holder.md)
- [Timeouts repeated the work that they were waiting for](bugs/replication/work-for-nobody.md)

## Bugs: restore

- [After a restore, the API denied a snapshot that still existed](bugs/restore/api-denies-unreported-snapshot.md)
- [A backup of an accidental new cluster replaced the lost cluster's only backup](bugs/restore/backup-replaces-that-of-a-lost-cluster.md)
- [`control backup` replaced links, and wrote through an existing partial file](bugs/restore/backup-writes-through-links.md)
- [A running guest read a volume of another cluster](bugs/restore/client-follows-another-cluster.md)
- [A clone of a deleted snapshot was created during a restore](bugs/restore/clone-of-unconfirmed-snapshot.md)
- [A restore deleted a diverged copy that was reported late](bugs/restore/confirmation-erased-divergence-mark.md)
- [`control confirm` with a missing server used an old disk](bugs/restore/confirmation-with-missing-server.md)
- [A delayed confirmation deleted a copy that was found diverged later](bugs/restore/delayed-volume-confirmation.md)
- [Commands discarded a diverged copy or a saved tail](bugs/restore/diverged-copy-was-discarded.md)
- [The empty cluster after a lost log could replace a good backup](bugs/restore/empty-cluster-replaces-backup.md)
- [A server without its store satisfied the inventory of a restore](bugs/restore/empty-store-satisfies-inventory.md)
- [A forced confirmation made other volumes disappear](bugs/restore/forced-confirmation-quarantines-server.md)
- [A forced confirmation kept an added server out](bugs/restore/forced-confirmation-refuses-server.md)
- [A restore hid the remedy of a pair with an unreadable last write](bugs/restore/forced-vouch-was-not-advised-after-a-restore.md)
- [Another cluster's backup revokes this cluster's keys](bugs/restore/foreign-backup-revokes-keys.md)
- [A killed guest keeps its gateway from serving a new cluster](bugs/restore/killed-guest-pins-gateway-to-lost-cluster.md)
- [Snapshots and clones that a restore lost](bugs/restore/lineage-durability.md)
- [Before `control confirm`, a name opened a deleted volume](bugs/restore/name-opens-deleted-volume.md)
- [One event loop of a server satisfied the inventory of a restore](bugs/restore/one-loop-satisfies-inventory.md)
- [A restore took an outdated store for the current one](bugs/restore/outdated-store-satisfies-inventory.md)
- [A server of the backup satisfied a restore without its store](bugs/restore/recorded-server-without-its-store.md)
- [All recovered snapshots had the identifier 0](bugs/restore/recovered-snapshots-share-id.md)
- [A repeated restore quarantines a current store](bugs/restore/repeated-restore-quarantines-a-current-store.md)
- [A second restore of one backup left no leader](bugs/restore/repeated-restore-reuses-term.md)
- [An unconfirmed volume was exported with the backup's size](bugs/restore/restore-exports-old-size.md)
- [A restore stopped the volumes of a server that the backup lists as removed](bugs/restore/restore-fences-returned-server.md)
- [A restore forgot that a running member had restarted](bugs/restore/restore-forgets-restart.md)
- [A restore forgot an unchecked copy after a rebuild](bugs/restore/restore-forgets-unchecked-copy.md)
- [A restore forgot a running rollback](bugs/restore/restore-hides-running-rollback.md)
- [A restore failed after a normal start of a controller, and a new volume took an old name](bugs/restore/restore-meets-empty-cluster.md)
- [A restore after a restart of all servers undid revocations](bugs/restore/restore-undoes-revocations.md)
- [A restore undid a resize although writes beyond the old size were acknowledged](bugs/restore/restore-undoes-written-resize.md)
- [Three waits after a restore had no end](bugs/restore/restore-waits-without-end.md)
- [After a restore, the server of a last copy could be retired](bugs/restore/retirement-ignored-unconfirmed-copy.md)
- [A snapshot that a restore brought back returned zeros](bugs/restore/returned-snapshot-has-wrong-data.md)
- [A third restore combined the stores of two that knew nothing of each other](bugs/restore/rival-restores.md)
- [Running servers did not reveal a control log from an earlier term](bugs/restore/rollback-to-an-earlier-term-is-unreported.md)
- [No controller led after `--sole-survivor`](bugs/restore/sole-survivor-never-leads.md)
- [A sole survivor's log promoted a replaced member](bugs/restore/sole-survivor-promotes-stale-copy.md)
- [A volume took an existing identifier after `--sole-survivor`](bugs/restore/sole-survivor-reuses-volume-id.md)
- [An etcd alarm kept a sole survivor's log from continuing as a restore](bugs/restore/sole-survivor-with-alarm.md)
- [A client kept a size that a restore had undone](bugs/restore/undone-resize-stalls-client.md)
- [A controller forgot its position after a read error](bugs/restore/unreadable-position-file.md)
- [`buddy vouch` released nothing after a second restore](bugs/restore/vouch-ignored-after-second-restore.md)
- [A withdrawn confirmation kept its report of lost writes](bugs/restore/withdrawn-confirmation-keeps-divergence-report.md)
- [A withdrawn confirmation kept its outdated snapshots](bugs/restore/withdrawn-confirmation-keeps-old-snapshots.md)

## Bugs: snapshots

- [The 132nd backup of a chain exceeded `PATH_MAX`](bugs/snapshots/backup-chain-exceeds-path-max.md)
- [A backup deleted a backing file named `OUTPUT.partial`](bugs/snapshots/backup-deletes-backing-file.md)
- [A full backup succeeded with an image of zeros after a writeback error](bugs/snapshots/backup-ignores-writeback-error.md)
- [An incremental backup into a linked directory failed](bugs/snapshots/backup-in-linked-directory.md)
- [A backup starved the guest of a volume with a bandwidth limit](bugs/snapshots/backup-starves-limited-guest.md)
- [An incremental backup trusted a modified backing file](bugs/snapshots/backup-trusts-modified-backing-file.md)
- [Clones that returned zeros](bugs/snapshots/clone-completeness.md)
- [A clone was copied from a snapshot that its source had not applied](bugs/snapshots/clone-copies-unapplied-snapshot.md)
- [A failover restarted a clone's copy of its parent](bugs/snapshots/clone-copy-restarts.md)
- [A healthy clone that cannot be read](bugs/snapshots/clone-healthier-than-parent.md)
- [Clones of a volume with an IOPS limit completed no read](bugs/snapshots/clone-reads-livelock.md)
- [A clone's copy stalled at each repaired block of its parent](bugs/snapshots/clone-stalls-at-repaired-block.md)
- [A clone never became independent if its parent had lost a block](bugs/snapshots/clone-waits-at-lost-block.md)
- [A delayed rollback request reverted a later rollback and later writes](bugs/snapshots/delayed-rollback-request.md)
- [A rollback that needed lost data prevented the deletion of its volume](bugs/snapshots/endless-rollback.md)
- [A failed backup left without a disconnect request](bugs/snapshots/failed-backup-sends-no-disconnect.md)
- [A failed rollback left a mixture of old and new content](bugs/snapshots/failed-rollback-mixture.md)
- [Closing the old disks of release 0.2.0's clones](bugs/snapshots/former-clone-exchange.md)
- [An old disk of a clone from release 0.2.0 returned zeros](bugs/snapshots/former-clone-returns-zeros.md)
- [An interrupted backup blocked every later snapshot of that name](bugs/snapshots/interrupted-backup-blocks-snapshot-name.md)
- [An interrupted command's snapshot held later writes](bugs/snapshots/interrupted-snapshot-holds-later-writes.md)
- [A metadata context reported another snapshot's changes](bugs/snapshots/meta-context-shift.md)
- [Two runs of one backup job produced an incomplete backup](bugs/snapshots/overlapping-backups.md)
- [Overlapping groups of snapshots stayed pending for ever](bugs/snapshots/overlapping-groups-deadlock.md)
- [A retry was told that a snapshot exists, which was then cancelled](bugs/snapshots/pending-snapshot-already-exists.md)
- [A refused deletion stalled the guest of a primary without a controller](bugs/snapshots/reservation-outlasts-refused-command.md)
- [A full retained copy kept a deleted snapshot](bugs/snapshots/retained-copy-keeps-deleted-snapshot.md)
- [Rollbacks filled the stores and never finished](bugs/snapshots/rollback-fills-store.md)
- [A rollback advised `--force`, and then refused it](bugs/snapshots/rollback-force-advice.md)
- [A rollback on slow links restarts itself](bugs/snapshots/rollback-on-slow-links.md)
- [A finished rollback was reported as refused](bugs/snapshots/rollback-reported-as-refused.md)
- [A rollback reverted the write of a guest that attached after its start](bugs/snapshots/rollback-reverts-later-attach.md)
- [A rollback that fitted on a temporary buddy was refused](bugs/snapshots/rollback-that-fits-is-refused.md)
- [A rollback started although a member could not store it](bugs/snapshots/rollback-without-space.md)
- [A snapshot was taken after its command had failed](bugs/snapshots/snapshot-after-timeout.md)
- [A snapshot's reader resumes on another cluster's snapshot](bugs/snapshots/snapshot-reader-resumes-in-another-cluster.md)
- [The library took a snapshot's route for a volume's](bugs/snapshots/snapshot-taken-for-a-volume.md)
- [`snapshot create` timed out while the buddy reached no controller](bugs/snapshots/snapshot-waits-for-isolated-buddy.md)
- [Reads of snapshots did not count towards the volume's limits](bugs/snapshots/snapshots-exceed-limit.md)
- [A dependent clone reported its trimmed blocks as data](bugs/snapshots/trimmed-clone-block-is-allocated.md)

## Bugs: space

- [A full copy-on-write file system acknowledged writes without evidence](bugs/space/acknowledgement-needs-evidence.md)
- [The cleaner released its space before it had written its moves](bugs/space/cleaner-releases-its-space-early.md)
- [Fills took reserved space](bugs/space/fills-overfill-disks.md)
- [A deletion freed nothing on a full btrfs](bugs/space/full-btrfs.md)
- [A write that a full buddy could not store blocked the volume](bugs/space/full-buddy-blocks-log.md)
- [A full buddy could not rejoin after a restart](bugs/space/full-buddy-restart.md)
- [A full file system acknowledges writes without intent records](bugs/space/full-disk-omits-intent-records.md)
- [A full store refuses trims after an upgrade](bugs/space/full-upgraded-store-refuses-trims.md)
- [A restart on a full XFS lost the store's reserves](bugs/space/full-xfs-restart.md)
- [A server accepted a capacity below its reservations after a planned stop](bugs/space/lowered-capacity-after-handover.md)
- [A quarantined store takes the space that its successor offers](bugs/space/quarantined-store-takes-capacity.md)
- [Raising `loops` took reserved space](bugs/space/raised-loops-shrink-store.md)
- [A read waits behind writes that fail for lack of space](bugs/space/read-waits-behind-full-writes.md)
- [Repairs exhaust the reserves of a full store](bugs/space/repairs-exhaust-reserves-of-full-store.md)
- [Reservations were admitted on a temporary buddy's data](bugs/space/reservation-ignores-temporary-data.md)
- [Restarts let trims use up a full store's reserves](bugs/space/restart-renews-trim-allowance.md)
- [Snapshots took the space of other volumes](bugs/space/snapshots-take-reserved-space.md)
- [The spare space check examined every copy on every tick](bugs/space/spare-space-scan.md)
- [After an upgrade on a full disk, a deletion did not restore writes](bugs/space/tail-reserve-takes-freed-space.md)
- [Temporary buddies took reserved space](bugs/space/temporary-buddy-takes-reserved-space.md)
- [Temporary copies filled an overcommitted disk while others had space](bugs/space/temporary-copies-fill-a-disk.md)
- [Trims waited without a bound on a full file system](bugs/space/trim-waits-on-full-disk.md)
- [Single-block trims deadlocked a store on a full file system](bugs/space/trims-deadlock-full-store.md)
- [A volume whose snapshot held nothing got ENOSPC in an outage](bugs/space/unused-snapshot-headroom.md)
- [Writes that waited for spare space blocked reads and trims](bugs/space/waiting-write-blocks-reads.md)
- [Writes in flight to temporary buddies took reserved space](bugs/space/writes-in-flight-take-reserved-space.md)

## Bugs: storage

- [An upgraded store kept both copies of a page adjacent](bugs/storage/adjacent-page-copies.md)
- [An allocation hid the truncation of a store's file](bugs/storage/allocation-hides-truncation.md)
- [The cleaner stayed at its minimum depth on a disk with slow reads](bugs/storage/cleaner-stays-shallow-on-slow-reads.md)
- [Damage to the last batch looked like a torn write](bugs/storage/damaged-last-batch.md)
- [No write repaired the damaged last block of a volume](bugs/storage/damaged-last-block.md)
- [Two damaged blocks failed a restarted store](bugs/storage/earlier-session-header-copies.md)
- [Cleaning and defragmentation destroyed or hid a damaged block](bugs/storage/move-hides-damage.md)
- [One bad sector in the first superblock kept a disk `slow` for good](bugs/storage/probe-rereads-a-bad-superblock.md)
- [A read error ended the log](bugs/storage/read-error-ends-log.md)
- [A read error quarantined an intact store](bugs/storage/read-error-quarantines-store.md)
- [A short read counted as the end of the file](bugs/storage/short-read-as-zeros.md)
- [A bad sector that fails slowly was forgotten, and could stop a rebuild](bugs/storage/slow-bad-sector-is-forgotten.md)
- [A permanent read error hid the end of a later one](bugs/storage/tail-reload-stops-early.md)
- [A few thousand waiting volumes collapsed their servers](bugs/storage/waiting-volumes-collapse-the-store.md)
- [Zeroed superblocks started a format](bugs/storage/zeroed-superblocks.md)

## Bugs: testing

- [A cell without etcd answered a test's status request](bugs/testing/cell-status-within-the-lease.md)
- [The independent check failed on a correct refusal](bugs/testing/checker-refused-reconnect.md)
- [The drill's failover time ended while volumes were still unknown](bugs/testing/drill-counts-unknown-volumes-as-serving.md)
- [The drill could pass with a broken promise](bugs/testing/drill-passes-a-broken-promise.md)
- [A test copied an etcd database before its first commit](bugs/testing/etcd-database-copied-too-early.md)
- [No fuzzer covered requests or HTTP](bugs/testing/fuzzers-omit-requests-and-http.md)
- [Tests of known misses could not fail](bugs/testing/known-miss-has-no-limit.md)
- [A schedule with cells ended with a budget of 0](bugs/testing/late-budget-of-another-cell.md)
- [A schedule with one slow disk never converged](bugs/testing/lone-slow-disk-fails-convergence.md)
- [The first real change of the store's format broke five simulator tests](bugs/testing/new-store-format-broke-five-scenarios.md)
- [The simulated operator counted a destroyed server as active](bugs/testing/operator-counted-a-destroyed-server.md)
- [The independent check counted QEMU's backoff as a stall](bugs/testing/qemu-backoff-counts-as-stall.md)
- [The rebuild's share of a network is within one run's noise](bugs/testing/rebuild-share-noise.md)
- [The independent check sometimes missed a deleted volume's final read](bugs/testing/recorder-runs-after-its-pause.md)
- [The stand-in for systemd restarted etcd before its last thread had exited](bugs/testing/restart-before-the-last-thread.md)
- [The stall checker took a backup's members for complete copies](bugs/testing/stall-checker-trusted-a-backup.md)
- [A status test failed when its one sample fell into an etcd election](bugs/testing/status-test-samples-an-etcd-election.md)
- [The simulator's workload issued a handover permit too early](bugs/testing/workload-issued-an-early-permit.md)
