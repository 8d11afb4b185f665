# A tile for one field of a large record never showed it

**Found by** an independent tester (a model), on the page in a real browser.

**How it showed.** A tile for the present temperature of a week's forecast said "Not known", even on an output that kept the value.

**Cause.** Each checkpoint repeats every stream's last value, so those of over 1 KiB are not kept. The tile picked its field afterwards.

**Fix.** The page reads such a record from an output, as it does a picture. A tile for a field of a record that can grow adds that output.
A user's own output gives the value only until a reader takes it, which the manual now lists as a limit.

**Cost.** Those tiles' values are written once more.

**Test.** `TestATileShowsAFieldOfALargeRecord`.

## A kept value blocked its own replacement

**How it showed.** A second tester sent one record that was larger than the Body's whole limit. The new output kept it, so the Body refused the input that would have replaced it.
Any output with a count for its `keep` did that, and so did a picture's tile.

**Cause.** The limit took every output for a backlog, which each new value makes longer. One that has reached its count drops a value for each that it gets.

**Fix.** Such an output blocks none of its inputs (`limits/kept.go`). While it fills the Body, a send to them may be an eighth larger than the mean of the kept values, and a larger one is refused.
The Body has both values for a moment, so that much does not count as growth that pauses a component.

| Option, all argued | Why not |
|---|---|
| Leave kept values out of the limit | An output that keeps 100,000 values could fill the disk. |
| Leave out 16 MiB of them | That only moves the size at which the input is blocked. |
| Compare with the oldest value | Behind one tiny value, the large one that fills the Body could never leave. |

**Cost.** Values that keep growing can take the Body up to 16 MiB further past its limit, before what feeds the output is paused. That pause also bounds what the send's size does not show: a component that enlarges values, and messages from the Body's own broker.
It ends when the output is read or the limit is raised, as for any state that outgrows the limit.

**Tests.** `TestAKeptValueThatFillsTheBodyCanBeReplaced` and `TestKeptValuesThatFillTheBodyAreReplacedByTheirLikeButNotByLarger`, which failed before.
