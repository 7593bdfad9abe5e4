# Every new volume made the list of a gateway's volumes fail

**Found by** sending `GET /v1/volumes?gateway=` right after a few creations.

**Cause.** The list fails while the attachments of any volume are unreported, and a primary reported those of a new volume only in its
next scan, up to 4 s later. In a cluster that keeps creating volumes, the API's list would therefore nearly always get 503.

**Fix.** A leader that sees a volume before its start knows that it has no attachment. Reporting at once from each primary with an empty log
was rejected without building: it leaves a gap until the report arrives, and adds reports to a mass failover.

**Test.** `test_lists_have_cursors_and_filters`.
