# The wait for a connected holder counted as its absence

**Found by** the model that wrote that wait. A first write had waited 2.7 s for a connected holder. After a failover and a
cut of 0.6 s, the new primary fenced that holder.

**Cause.** One reply status and one counter served two waits: for a holder to detach, and for a silent one to answer. Only
the old primary's memory told them apart.

**Fix.** `kWaitingForDetach` says that the holder is connected, and restarts the client's count of its absence. So does a
final refusal. A wait for the store's scan had the same mistake, and now also reports a connected holder.

**Cost.** A holder that dies during the first wait gets its full timeout, so that first write can take about 6 s.

**Tests.** `LiveHolderTest.ResumedHolderKeepsVolumeInAShortPartitionDuringAFailover`, formerly an expected failure, and
`AttachStateTest.ConnectedWriterRestartsOnlyTheWaitForItsAbsence`.
