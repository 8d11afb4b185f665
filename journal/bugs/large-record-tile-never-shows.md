# A tile for one field of a large record never showed it

**Found by** an independent tester (a model), on the page in a real browser.

**How it showed.** A tile for the present temperature of a week's forecast said "Not known", even on an output that kept the value.

**Cause.** Each checkpoint repeats every stream's last value, so those of over 1 KiB are not kept. The tile picked its field afterwards.

**Fix.** The page reads such a record from an output, as it does a picture. A tile for a field of a record that can grow adds that output.
A user's own output gives the value only until a reader takes it, which the manual now lists as a limit.

**Cost.** Those tiles' values are written once more.

**Test.** `TestATileShowsAFieldOfALargeRecord`.

## A kept value blocked the input that would replace it

A second tester sent one record that was larger than the Body's whole limit. The new output kept it, so the Body refused the input that would have replaced it.
Any output with `keep = 1` does that, and so does a picture's tile. Only a higher limit ended the wait.

**What failed.** `590c2db9` let an output that has reached its count block none of its inputs. A send could be an eighth larger than the mean of the kept values, and the pause of an overfull Body was to bound any other growth.
That passed the tester's script, and replaced values of 9 MiB in a Body of 8 MiB through elections. A third independent tester (a model) found two faults, with a camera whose pictures grow at dawn, and it was undone.

- A larger send was refused for good, as before, but now `health` passed. That would have been easy to mend.
- Messages from the Body's own broker, and a `request`'s answers, are not judged by their size. They entered until their component was paused, with saved values in it. A gate that it shared with a door then waited for those, so the siren never sounded. Before, the camera was only refused.

The wrong guess was that a pause is as harmless as a refusal. A fix must refuse growth before it is saved, and the size of what enters does not show what the program will make of it.

| Other options, all argued | Why not |
|---|---|
| Leave kept values out of the limit | An output that keeps 100,000 values could fill the disk. |
| Leave out 16 MiB of them | That only moves the size at which the input is blocked. |
| Admit only a smaller send, to an input that the output reads directly | It helps no camera, and the input's other readers could still pile up until it is paused. |

**Fix.** The newest value of each such output is outside the owner's limit, as a history is. The program bounds those beforehand, at 16 MiB for each output, so nothing has to be judged by its size. Everything on its way there counts as before,
and the Body behaves as it would with a reader that took each value at once.

**Cost.** A Body can store that much more than its limit. Disks and allowances still count it.

**Tests.** `TestAKeptValueThatFillsTheBodyCanBeReplaced` failed before. `TestKeptPicturesThatOutgrowTheLimitStopNothing` has pictures grow to several times the limit, on a path that a door shares.

**Still open.** The older values of a larger `keep` can fill the Body as those of any unread output do, until they are read or the limit is raised. So can a kept value that fills an allowance or a disk.
`TestSeveralKeptValuesThatFillTheBodyCanBeReplaced` and `TestAKeptValueThatFillsAShareOfDiskCanBeReplaced` are marked to fail.

A second look found no clean fix. An output that has yet to reach its count must refuse or drop, as [a history must](history-drops-for-room.md#why-the-rule-must-stop-too). At its count, only a value that comes out no larger than the oldest is safe,
and that shows only once the program has run, when the value is saved. The exception is a client's send straight to the output, which is the option above that helps no camera.
