# A metadata context reported another snapshot's changes

**Found by** the model that tested the clients. A client selected the contexts of the snapshots `a` and `b`, and `a`
was deleted before `NBD_OPT_GO`. The identifier of `a` then had the changes since `b`, so a changed block looked
clean.

**Cause.** A connection that moved to its volume's loop repeated the selection there without replies. Identifiers
are positions in the result, which was now shorter.

**Fix.** The move carries the selected names, and the open fails if one is gone.

**Test.** `tests/test_nbd_order.py::test_open_fails_on_every_loop_if_a_selected_snapshot_has_been_deleted`.
