# The upgrade from 0.3.0 dropped records, and guessed who each client was

**Found by** the model that tested the operator's tools, with real QEMUs and a build of 0.3.0.

| how it showed | cause |
| --- | --- |
| A fenced guest became the writer again if its successor had the same tag. A remote reader got a remote guest's attachment. A tool at another gateway took an idle guest's tag | A converted attachment belonged to the first gateway that opened it |
| `volume fence` missed a guest that had not reconnected, and a key without self-attach refused it | The same: the attachment had no gateway until then |
| A tagged guest was refused after a failed migration | The dead destination counted as a second session of the tag |
| The destination of a cancelled migration took the volume | The conversion read neither `last_owner` nor `permit_count` |
| The guest of a deleted volume overwrote the next one | The control log's record of it was ignored, and its session file was in the former `state_directory` |
| A guest wrote to a new cluster's volume | A converted marker matched every cluster |
| A direct guest was refused because of a tool that had ended long ago | The unidentified clients' marker also applied to a process with a current marker of its own |
| A gateway that started too early renamed its session files | It converted them before it had joined |
| `--check-upgrade` reported nothing for guests that then hung | A missing file counted as no client, and so did every client that it could not judge |

**Fix.** Both of 0.3.0's records of a session have its random owner number, which the conversion threw away. It is now kept on both sides, and a
gateway claims an attachment with it, at its start and again before an open. `docs/attachments.md`, "Clients from 0.3.0", has the rules. The check
prints every client that may still run, as refused or as undecided.

**Two releases can convert one volume.** A server that was absent during the upgrade to 0.4.0 may return with 0.5.0.

| option | verdict |
| --- | --- |
| Change the conversion | The members would have different attachments at one log position |
| Select the conversion by the cluster version | A store is read before its server learns that, and the other member may have been converted long before |
| Replace the table when it is decoded | The same difference, only hidden |
| Keep 0.4.0's attachments, and add the right table as a field, which the primary appends to the log | Chosen. 0.4.0 ignores the field, and any change of its own voids it |

The encoded tables therefore differ in two fields that 0.4.0 does not know. `RunningRollbackKeepsItsSnapshotAndReservation` compared the bytes, and now
expects the owner number.

**Cost.**

- One more log entry for each converted volume with clients, and one for each claim.
- A cluster that 0.4.0 has converted has no owner numbers. Its tagged and unidentified guests, and its readers, are refused if they have not reconnected
  since. I found no other evidence: the fenced and the real guest of one tag have equal markers.
- A deleted name with former clients is locked for all clients of the bare name, where 0.3.0 refused only the recorded hashes. The tester's script
  writes the new volume by its bare name, so I reran it with `volume attach` for that step.
- What 0.4.0 has already done stays done: a record of deleted clients that its snapshot has dropped, and a destination that has reconnected.

**Tests.** `tests/test_nbd_upgrade.py`, on the recorded `rights.tar.xz`: seven tests fail on 0.4.0. `FormerAttachmentTest` and `MarkerTest` have the variants.
