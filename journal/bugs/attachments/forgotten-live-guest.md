# `forget-clients` forgot a guest that was not fenced

**Found by** the model that tested the clients.

**Symptom.** An anonymous guest's gateway was down during the command. The guest later reconnected through another gateway, and overwrote its successor.

**Cause.** The [fix for an anonymous last writer](anonymous-last-writer-not-forgotten.md) forgot every disconnected anonymous session, although the
command's help asked to stop only the fenced clients.

**Fix.** Those sessions are forgotten only with `--force`, whose help names the risk.

**Test.** `test_guest_that_is_fenced_after_forget_clients_cannot_write`.
