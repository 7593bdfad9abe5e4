# Retransmissions and small packets exceeded the re-copy budget

- **Finder:** the model that compared the documents with the promises.
- **Symptom:** a link carried 110.5% of the budget when every seventh data packet was dropped, and 122.3% with an MSS of 200.
- **Cause:** a source paid only an estimate, for an MTU of 1,500, IPv4, one acknowledgement per two segments and no loss.
- **Fix:** before each send, and at a close, the flow reads its socket's bytes and segments from `TCP_INFO`. The pacer charges
  what exceeds the estimate, in each direction.
- **Tests:** `test_recopy_stays_within_the_budget`, and the three `FillPacerTest` cases that call `charge_traffic`.

| rejected by reasoning | why |
| --- | --- |
| Compare the connection's totals | The estimate is too high on a good link, so an hour of surplus would pay for a later loss |
| Keep a deficit in bytes when the lease falls | A deficit of 8 MiB would stop a flow of 16 KiB/s for over 8 minutes |

Budget use after the fix, in network namespaces on one machine, one run each:

| budget | no fault | 1% loss | 14% loss | MSS of 200 |
| --- | --- | --- | --- | --- |
| 256 KiB/s | 94.4% | 94.7% | 95.1% | 76.3% |
| 8 MiB/s | 95.0% | 95.1% | 95.2% | 66.2% |

With small packets, the acknowledgements probably exhaust the reverse share first, so re-copy is slower than the forward
link would allow.

The source's kernel does not count SACK options, tunnel headers, lost packets of the target, or packets after the close. The
excess of one window is charged after it was sent.
