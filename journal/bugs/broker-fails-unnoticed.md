# The broker could fail without anyone noticing

**Found by** a review of the design (by a model). No ordinary input is known to cause either case.

## Large messages rested on unchecked rules

A message of over 512 bytes is stored once, and its uses are counted. The ledger trusts that its key is written only once. If the broker had ever released such a message before holding it,
it would have stored an empty one or written the key again, and later delivered nothing without an error.

**Fix.** Holding or releasing a message after its last release is now an error, and so is a missing message or page of a queue. The step is then never proposed.
The broker's test rig also fails on a second write to any such key. None of these checks has fired, in the fault test's 300 seeds or in the simulator.

**Test.** `TestALargeMessageThatIsNotHeldIsAnError`, which failed before.

## A failed broker stayed in office

If the leader could not decode some of the broker's state, it wrote one line to its log and passed no more messages for the rest of its term. `health` passed, and two sound holders stood by.

**Fix.** The leader saves a report, lists the broker as paused, and steps down if another holder can lead. Each holder does that once a minute at most, so a fault that all of them have does not stop the rest of the program.

**An option that lost.** The review proposed to treat the error as damage to the replica, which is then refilled. But the disk's own checks have passed, so the cause may well be in the log, and every holder in turn would give up its copy.
The report tells the owner how to refill that holder instead.

**Test.** `TestABrokerThatCannotReadItsStateIsReportedAndReplaced` spoils a session on one simulated holder's disk, and has that holder elected. It failed in three of three seeds before.

## The spoilt leader fills another holder

That test later failed in about one seed of five. The holder that had elected the spoilt one was too far behind to replay the log, and was given a copy of the spoilt state.
The next comparison then found one holder against two that [count as one witness](stand-in-outvotes-sound-holders.md), and the Body stopped. Commit `eb12e2c3` gave the test a longer log, so that no copy is made.

A review of the changed tests (by a model) played the former trigger, and the Body stood still in 5 of 24 seeds.

**Fix.** A holder now tries to read the broker's sessions and subscriptions at two moments (`divergence/unreadable.go`), and announces it if it cannot.

1. A leader tries before its first copy of a term, and gives none if it fails. The broker's own failure comes too late for that, since the copy may be what the term's first commit waits for.
2. Any holder tries when its finding differs from another's. If just those that differ cannot read their states, copies count as separate witnesses, since the other side is known to be wrong.

The first alone was not enough. The holder that was behind then got its copy from the sound one, and those two were one witness against the spoilt holder, so the Body still stopped in the first seed that needed a copy.

If another holder cannot read its state either, or there is no other, copies go as before. The fault may then be in the log, and nobody could ever be filled again.

**Cost.** While only the spoilt holder and one that needs a copy are up, the Body waits for the third, and `status` says why. That was so in 6 of the 24 seeds. Before, it ran without its broker, and stopped for good once the third was back.

**Test.** `TestALeaderThatCannotReadItsBrokersStateSpoilsNoOtherHolder` was marked to fail. It now takes that reason in `status` as a report too, provided that a saved report or a refill follows the third holder's return.
Two of its seeds met a false alarm: the spoilt holder rightly restarted to give up its copy, and the record check took that for an absence without a fault. The check now excuses a holder for 5 s after it has found that its state differs.
`TestASpoiltHolderAndOneThatNeedsACopyGoOnWithoutTheThird` is marked to fail, for the wait that is left.
