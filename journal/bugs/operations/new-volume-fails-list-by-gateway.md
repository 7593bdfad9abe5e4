# Every new volume made the list of a gateway's volumes fail

**Found by** sending `GET /v1/volumes?gateway=` right after a few creations.

**Cause.** The list fails while the attachments of any volume are unreported, and a primary reported those of a new volume only in its
next scan, up to 4 s later. In a cluster that keeps creating volumes, the API's list would therefore nearly always get 503.

**Fix.** A leader that sees a volume before its start knows that it has no attachment. Reporting at once from each primary with an empty log
was rejected without building: it leaves a gap until the report arrives, and adds reports to a mass failover.

**Test.** `test_lists_have_cursors_and_filters`.

## The fix exposed an attach without a report

**Found by** cloning, attaching and opening in a loop. The list omitted the volume for seconds after a successful attach, and a gateway without
self-attach refused the guest. Through the API, 2 of 462 attaches of a new clone were listed more than 0.5 s late.

**Cause.** A new clone changes its epoch twice within 0.1 s. If an epoch ended between an attach's append and its commit, the next one answered the
repeated request without an append, and so without a report. The leader used to defer a new volume's lookups until the next scan, and now denied them.

**Fix.** A primary also reports the table at its first attachment request of an epoch, if the table names a gateway. In the same loop, none of
1,458 attaches was then late. Forgetting the leader's entry at each new epoch was rejected
without building, because every clone and failover would fail the list again. The list still lags if a primary fails between its reply and its report.

**Test.** `GatewayFenceTest.AttachThatIsRepeatedInALaterEpochIsListedAtOnce`.
