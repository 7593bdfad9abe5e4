# A quiet volume's write to a temporary buddy waited behind every busy volume

**Found by** the model that tested the window for temporary buddies.

**Symptom.** With 128 MiB disks, 15 ms syncs and 80 busy volumes on one link, a 4 KiB write took 5.5 s.

**Cause.** Volumes took turns in arrival order, whatever they had sent.

**Fix.** The queue is ordered by finish tags in bytes. The same case took 0.98 s, in one run. Plain self-clocked and start-time fair
queueing were rejected on paper: equal busy flows share one tag, so a quiet flow would still wait for the rest of their round. A flow
therefore keeps a credit of one largest request.

**Test.** `UnreservedWindowTest.QuietFlowDoesNotWaitBehindEveryBusyFlow`.
