# A tile for one field of a large record never showed it

**Found by** an independent tester (a model), on the page in a real browser.

**How it showed.** A tile for the present temperature of a week's forecast said "Not known", even on an output that kept the value.

**Cause.** Each checkpoint repeats every stream's last value, so those of over 1 KiB are not kept. The tile picked its field afterwards.

**Fix.** The page reads such a record from an output, as it does a picture. A tile for a field of a record that can grow adds that output.
A user's own output gives the value only until a reader takes it, which the manual now lists as a limit.

**Cost.** Those tiles' values are written once more.

**Test.** `TestATileShowsAFieldOfALargeRecord`.

**What is left.** A second tester sent one record that was larger than the Body's whole limit. The new output kept it, so the Body refused the input that would have replaced it.
Any output with `keep = 1` does that, and so does a picture's tile. The fix stays, since records of over 1 KiB are common and such limits are not. Raising the limit ends the wait.
The limit should let a value in if it replaces a kept one, which has not been tried. `TestAKeptValueThatFillsTheBodyCanBeReplaced` is marked to fail.
