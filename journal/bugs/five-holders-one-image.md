# Five holders and one restored image lost a saved value

**Found by** a search of a small model, and then shown on real hosts by an independent tester (a model).

**How it showed.** The streams from the leader A to C, D and E stall for half a second. B acknowledges a value, goes back to a disk image, and is cleared by C, D and E.
Then the value reaches C. A counts itself, B and C, and reports the value saved, though only two disks have it. A and C sleep, and B, D and E go on without it.
It happened in 5 of 5 runs, on default settings.

**Cause.** An answer to a roll call said where a holder's log ended, but promised nothing about what that holder would acknowledge next. With three holders
that is harmless, since both others must answer, and the leader has a mark that gives the image away. With five, the leader can be the one that is not asked.
The model had only three holders, and no random fault in the simulator stalled a stream while its heartbeats passed.

**Fix.** A roll call that lacks any holder's answer takes a second round, in a new term. [A new term after a reboot](../new-term.md) has the rule, three more
losses that checking it turned up, the options and the cost.

**Test.** The story `forgotten-acknowledgement` forces the race. It catches a build with one round in 39 of 40 seeds, and one whose holders do not save the term in 35 (`TestMutants`).
With the fix, 200 of 200 pass. `TestFiveHolders` searches the rules exhaustively.
