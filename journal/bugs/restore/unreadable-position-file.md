# A controller forgot its position after a read error

**Found by** the model that tested the components' contracts, by reading the code. Unit tests then reproduced it.

**Symptom.** A controller whose `log_position` was unreadable, damaged or zeroed started at position 0, and overwrote
the file. It could then lead on a log that had been rolled back.

**Cause.** `PositionFile` treated every failure like a new file. It also did not repeat a failed write.

**Fix.** Only an empty file is new. Any other is read again every second, and the controller does not read the control
log until that succeeds. A failed write is repeated. The cost is that a damaged file needs an operator, who deletes it.

**Tests.** `PositionFileTest`.
