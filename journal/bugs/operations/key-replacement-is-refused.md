# The documented replacement of the keys was refused

**Found by** the model that tested the operator's tools.

**Cause.** `buddy init` refuses a directory whose credentials are missing, so that it never replaces keys by accident. The
manual still told the operator to move them aside.

**Fix.** The manual names a new output directory, which that model checked on a cluster under load.
