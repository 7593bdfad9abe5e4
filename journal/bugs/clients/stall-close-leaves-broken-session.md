# The close of a paused reader locked out later clients

**Found by** the model that tested ownership. The gateway [closed a paused anonymous reader](unread-replies-hold-gateway-memory.md) for its
memory. After the volume's next write, it refused every anonymous client until the session file was deleted.

**Cause.** The close leaves a broken session, whose `DISC` cannot arrive. Only writers were exempt. A tag's broken session likewise failed
the writes of the tag's next client. A process that had last written through another gateway lost its protection with its connection.

**Fix.** `ExportHandle::may_abort_connection` allows the close only for a running, untagged process, whose session ends with it. A last
writer must also become an idle holder through that close.

**Cost.** Paused tagged or anonymous clients of many volumes can exhaust `total_buffer` again.

**Rejected on paper.** Ending the session at the close would make a guest's reconnect a new client, which could write after another's write.

**Still open.** Until the closed process reconnects or ends, an anonymous client of its host may be its reconnect through a proxy, and is
refused after another client's write. Sparing that process too would undo the close for nearly all readers, and let them block every volume.

**Tests.** `test_paused_*` in `tests/test_nbd_closed_clients.py`. `test_paused_process_blocks_no_later_client_of_a_proxy` is the expected failure.
