# One damaged range hit both copies of a page

**Found by** the model that built the repair of damaged blocks, and recorded as unsolved.

**Symptom.** Two adjacent corrupt blocks quarantined the whole store, which may hold a volume's last copy.

**Cause.** A page's second copy directly followed the first. The log had the same mistake: both header copies of a batch
without data were adjacent.

**Fix.** Pages fill the first half of a segment, and their second copies the second half, usually 512 KiB later. That takes
two writes instead of one, and no space. A batch without data is padded to three blocks. Each header block also carries
as many preceding headers as fit, in space that was zero.

**Wrong guess.** The bug stayed open because every pointer seemed to need a flag for its layout. It does not: a repair tries
both locations, and the checksum decides.

**Limits.** Pages of format 3 stay adjacent until they are rewritten. A range still fails the store if it covers both
superblocks (nine blocks), or a whole batch and all later ones of its segment (at least three blocks) in the log since the
last checkpoint.

**Tests.** `test_store_survives_two_adjacent_damaged_blocks`, and in `StoreDamageTest`: `SurvivesDamageToAnyTwoAdjacentBlocks`,
`PagesSurviveDamageToHalfTheirSegment` and `LaterBatchRestoresHeadersOfDamagedRange`.
