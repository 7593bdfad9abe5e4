# ok-to-stop said yes beside three further faults

**Found by** the model that tested the probes of `ok-to-stop`. After each yes, the stop ended the volume's service.

| fault | cause | fix |
| --- | --- | --- |
| The primary reaches no controller, and the gateway does not reach the buddy | Without the primary's report, the clients were not compared | A running member that cannot report counts as reaching every client |
| The gateway of an idle guest reaches neither the buddy nor the leader | The volume counted as unused once its subscription had ended | While the leader lists a gateway as down, every volume counts as in use |
| The only spare loses large packets | Any frame confirmed a link | Only the echo of a ping with the size of a block does |

**Cost.** An attachment whose client has ended without `DISC` causes a needless refusal in more cases, and a yes can need 1.5 s while a gateway is down.

**Still open.** A leader lists no library client, and forgets a gateway after ten minutes or a restart. Treating every attachment as in use would
block rolling restarts on those of stopped guests.

**Tests.** `tests/test_stop_beside_cut_links.py`.
