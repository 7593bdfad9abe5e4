# A fill skipped a frame that its target had refused

**Found by** the model that tested the core. A fill's target was full for a moment. The volume became `healthy`, and
a snapshot then returned wrong data from that copy.

**Cause.** When the versions of one block need several frames, all of them have the same `first_block`, and only the
last advances the durable progress. The target refused an early frame, stored the last one, and the repeated fill
resumed after the block.

**Fix.** The receiver keeps the state of each open fill, and its first refusal ends the fill until the source opens
it again. A release clears the copy's fill fence, so a frame whose predecessor was stored under a fence that has
gone is refused too. That covers a release and a new prepare between two frames of one block.

**Attempts and wrong guesses.** Frame numbers would have needed a new field, and would not have shown the release,
because no frame is missing then.

**Test.** `FillReceiverTest.RefusedFrameEndsTheFillUntilItIsOpenedAgain` and
`ReleaseAndPrepareBetweenTwoFramesEndTheFill`.
