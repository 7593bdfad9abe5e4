# Messages that named a wrong cause or bound

**Found by** the models that tested the operator's tools and the clients.

| symptom | cause |
| --- | --- |
| Volumes were said to lack space while no other server ran, or its disk had failed | One reason covers every missing candidate or target |
| A resent `remove` printed only that an earlier attempt was refused | The control log stores only a refusal's code |
| `server_wait_seconds=250ms` named a range up to 4294967295 | That is the field's range, not the setting's |
| A tag with a space was refused as not printable | The message omitted the rule |

**Fix.** Only the texts changed. They name every possible cause, and a resent refusal says to repeat the command.

**Test.** `PlacementTest.WorksWithTwoServersInOneZone` checks the first. The others have none.
