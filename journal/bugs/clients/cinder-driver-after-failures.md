# The Cinder driver does not recover from seven ordinary failures

**Found by** the models that tested the clients, outside contracts and public bug reports. The tests are in `tests/test_cinder_backend.py`, except for the
last, which needs Cinder. Each failed on 22e8773c, and the finders' scripts pass, except for the last.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One expired certificate stopped every call | That error was final before the next URL was tried | It is final only if every URL has it | `test_untrusted_daemon_is_skipped` |
| After a failed attach, every migration was refused | The successor existed without its socket, and Cinder ends no failed attachment | A failed call deletes the attachment that it has created | `test_failed_attach_does_not_block_the_next_migration` |
| A VM that migrated back arrived with a void export | It got the stale source's token, which the successor's first write ended | That attach is refused with the remedy | `test_migration_back_to_a_stale_source_is_refused` |
| A repeated clone failed although it was complete | The periodic task had removed the labels that the request still had | An existing clone counts as success | `test_clone_succeeds_if_it_is_repeated_after_the_periodic_task` |
| The 65th clone in a minute failed | Temporary snapshots were deleted only once a minute | At the limit, the call deletes finished ones and waits. Then it raises `SnapshotLimitReached` | `test_clones_outnumber_the_limit_of_snapshots` |
| A crash during an image's copy blocked later copies | Its attachment remained the writer | Each copy, and `clear_download`, deletes earlier ones | `test_image_is_copied_after_a_crash_during_a_copy` |
| A volume stayed read-only after its flag was cleared | Cinder takes the string `False` for true | The driver refuses that attach and deletes the flag, so a repetition gets the requested mode | `test_requested_mode_applies_after_the_read_only_flag_is_cleared` |

**Wrong first fix.** It let the flag precede the mode. The model that tested it then wrote through an attachment with `mode=ro`. The two cases reach the
driver in the same form, so it refuses. The finder's script expects the first attach to succeed, and now ends with that refusal.

**Rejected.** Deleting every attachment that Cinder does not list would also cover a cleanup that fails. But Cinder stores a connector only after the
driver has returned, so a late call could delete a new attachment of another host.

**Left.** If the API is unavailable for the cleanup too, the successor stays, and the next migration's refusal names it. Concurrent clones of one volume
can still fail, because their snapshots can share a sequence. That is the known issue of simultaneous snapshots, which the first version of the test of 100
clones met with four threads.
