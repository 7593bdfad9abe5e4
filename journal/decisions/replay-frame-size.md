# One-block frames fragment a replay's target

## Problem

With mixed sizes on disks at 30% use, the write p99 after a heal was 98 ms against a goal of 25 ms (`buddy simulate-heal`, seed 21).

**Wrong guess:** that the source does not see the tail which it causes at the target. A trace of the disk operations showed another cause. A calm flow has a window of
under two blocks, so it sent one block per frame, from four fills in turn. Each cost the target a write of 12 KiB, and left the copy in single blocks. The guests' long reads then needed
one operation per block, which started the defragmentation. That saturated the disk for 0.4 s at a time.

## Options

Each cell is the affected volumes' p99 in the worst 10 s, and the time to heal.

| shortest frame | disks 30%, mixed | zone links 30%, mixed | zone links 30%, 4 KiB |
| --- | --- | --- | --- |
| One block | 98 ms, 54 s | 21 ms, 23 s | 1.9 ms, 21 s |
| 16 KiB | 22 ms, 40 s | | |
| 32 KiB | 18 ms, 45 s | | |
| 64 KiB | 24 ms, over 70 s | | |
| 128 KiB | 35 ms, over 70 s | | |
| What the path carries in 0.5 ms, up to 32 KiB | 27 ms, 47 s | 22 ms, 148 s | 2.0 ms, 147 s |
| The same, and a frame's own transfer time does not count as a delay | | 22 ms, over 60 s | 2.0 ms, over 45 s |
| What the path carries in 0.1 ms, up to 32 KiB (chosen) | 16 ms, 43 s | 21 ms, 25 s | 1.9 ms, 21 s |

A frame that takes longer than the allowed delay is always late, so its flow falls to the floor. [calm-heal.md](calm-heal.md) has the cost of a fixed size on slow links.

The path's rate is the most that one frame has achieved over its round trip. On a path with a round trip above 0.1 ms, one-block frames never prove enough for two. There the rule only keeps the size that a
larger window has once reached.
