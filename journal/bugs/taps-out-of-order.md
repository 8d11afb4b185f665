# Taps were saved out of order

**Found by** an independent tester (a model), on the page.

**How it showed.** Three taps at a paused host were each reported "Saved", and the last did not win.

**Cause.** Each was a request of its own, and they raced once the host woke.

**Fix.** A page sends each tap only once the one before has its answer. Their deadlines still count from the tap.

**Cost.** A tap waits behind one that is slow.

**Test.** `TestTapsAreSavedInTheirOrder`, which failed before.
