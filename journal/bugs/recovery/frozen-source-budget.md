# A frozen source exceeds a lowered budget (open)

- **Finder:** the simulator's budget checker.
- **Symptom:** a source that was frozen with its clock sends one window after the budget has become 0. If its target was frozen
  too, it sends the rest of its lease.
- **Tests, expected to fail:** `RecopyLimitTest.FrozenSource*`.

No sender can keep the promise. Take two runs that agree until a frame has passed the product's last check. In one, the host then
freezes, the budget becomes 0, and the host resumes. The source observes the same in both, so it sends the frame in both or in
neither. With a frozen target too, the same holds for all that the pair sends between two messages of the leader.

| option | outcome |
| --- | --- |
| A shorter lease | Lowers the second overrun in proportion, and stops re-copy whenever the leader is that slow. A lower new budget is still exceeded. Not built |
| Delay the budget change until every source has acknowledged it | A dead source would keep an operator from pausing re-copy |

Seed 2730909693 with `--restore` is the first case: in release 0.2.0, `server-0` freezes at 4.55 s, the budget becomes 0 at
4.99 s, and one frame of 4,406 bytes leaves at 10.02 s. The seed passes now, which is no evidence of a fix: the schedule has changed, and
the checker has the allowance that [stall-bound-review.md](../../decisions/stall-bound-review.md) describes.
