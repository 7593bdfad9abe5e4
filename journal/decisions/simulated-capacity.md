# Capacity in simulated schedules

Invariant 6 promises convergence only when there is capacity. The workload's limit of 6 volumes does not
count the creations that wait for a leader, so a schedule can fill the cluster. Seed 70524524 asks for 23.

The product is not at fault. It admits volumes up to the floor and the reserve, a copy without space waits
with that reason, and the runbook leaves the space for a rebuild to the operator.

| option | verdict |
| --- | --- |
| Count pending creations | Changes every schedule that reaches 7 volumes, and no schedule would fill a cluster again. That is how the misplacement by a new leader was found. |
| Excuse a volume that reports "no space" | Takes the product's word, so a leaked reservation would pass. |
| After the faults, add servers if the volumes exceed one disk's reservable space | Chosen. The workload and the checker are unchanged, and the condition uses only the volumes' sizes. Below it, any disk can hold every volume. |

The 2,000 schedules from seed 97000000 keep their trace hash. The summary counts the additions as
`convergence.added_server`. The cost is that an added server can hide a placement defect in those schedules.

## Volumes without a log entry

The first version of the test passed without the fix, with 27 MiB reserved on disks of 20.8 MiB. Its volumes
had never been attached, so their history was empty. A buddy that joins such a volume is complete at once,
and a complete copy counts as reserved, without the planner's admission. This is left as it is: refusing that
buddy would stall the volume, and the disk holds no byte of it. `docs/limits.md` states the exception.
