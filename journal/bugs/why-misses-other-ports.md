# `why` overlooked values that left by another port

**Found by** an independent tester (a model), using the page in Chromium.

**How it showed.** Motion outside the hours of a `during` showed no stop at all. A value that a `route` sent to `other` was not mentioned, and the `changed` before it got the blame.

**Cause.** A value on any port counted as passed on. Only kinds in a table had a reason, and it lacked these two.

**Fix.** The leader's answer has a count for each port. `why` names each port that has had values and does not lead to the component asked about, and the page each one that nothing reads.
That holds for any kind with several ports, custom ones too. Two more rows in the table would have mended only these cases, and would have blamed a `during` whose `outside` is the way to the lamp.

**Cost.** A number for each port in one answer. A port's count runs from its first deploy, so it includes values from before it was wired as it is now.

**Test.** `TestWhyNamesValuesThatLeftByAnotherPort`, which failed before.
