# A change of leader ended the wait that follows an outage or maintenance

**Found by** the model that tested the core. The last server of a mass outage, or one whose maintenance had just ended, was still absent when the
leader stopped. Its successor started the full copies at once.

**Cause.** Only the old leader knew that the wait had restarted. Its successor took the earlier of its own absence time and the log's.

**Fix.** A much later time in the log now wins. The wait still ends within `outage_wait_seconds`, because the log does not show that a mass outage's wait has ended.

**Failed attempt.** Recording that end would also cover a longer maintenance. It broke `ShutdownOfTheClusterRestartsTheWait`, because a slow shutdown is such an
outage. `NewLeaderContinuesTheWaitAfterLongMaintenance` needed no record: a standby applies the change of mode too, so its
`HeartbeatMonitor` now notes when the maintenance ended.

**Cost.** A period without a leader looks the same, so it no longer counts toward a wait.

**Test.** `test_takeover_waits.py`.
