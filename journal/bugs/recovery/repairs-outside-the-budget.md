# Background repairs ignored the re-copy budget

- **Finder:** the model that compared the documents with the promises.
- **Symptom:** repairs of damaged blocks used up to 4 MiB/s per disk, even at a budget of 0.
- **Cause:** they use the peer link, and only the fill port was paced.
- **Fix:** a background repair has its own request type. The source queues the block in its fill flow to that peer, asks the
  leader for a rate, and pays from the flow's pacer. The leader gives repairs up to half of what the fills of unavailable volumes
  leave, and 4 MiB/s per flow. A repair that a request waits for is unchanged.
- **Cost:** at a budget of 0, or without a leader, a damaged block that nobody reads keeps one intact copy.
- **Tests:** `RecopyLimitTest.RepairsStayWithinTheBudget`, `BackgroundRepairsWaitWhileRecopyIsPaused`,
  `ReadRepairsItsBlockWhileRecopyIsPaused`, and `BudgetAllocatorTest.RepairsShareALinkWithFillsUntilTheirDemandExpires`.

| rejected by reasoning | why |
| --- | --- |
| Limit each disk to the server budget | Several disks, or a repair beside a fill, would still exceed it |
| An ordinary demand with a high priority | A repair of one block would take a whole link from the fills for seconds |
| An ordinary demand with a low priority | A repair would wait for hours behind a full copy |
| Repeat the request at each heartbeat, as a read does | The requests alone would exceed a low budget |

Requests that yield no block, and their replies, are not charged.
