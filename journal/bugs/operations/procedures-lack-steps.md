# Three documented procedures lacked a step

**Found by** the model that tested the operator's tools, which also ran each with the added step.

- After `cmake --install`, nothing created `/var/lib/buddy` before the first command that needs it.
- A drained server stayed `draining` with its new disk, because no text said `activate`.
- The remedy for a volume that needs two stores raises `loops`, which the check of the reservations refuses on a server that
  is more than half reserved. The runbook now says to double `capacity` too.
