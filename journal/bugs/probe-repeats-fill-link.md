# A new leader filled a slow link with copies of one message

**Found by** the simulator, once its runs [went on after a late recovery](late-recoveries.md).

**How it showed.** A holder that was behind heard nothing from the leader for over a minute, and in one seed the Body saved nothing for 19 s. The link had 19 MB queued.

**Cause.** Raft repeats a probe for each answer to a heartbeat, and those pile up behind the first. Repeats go without their entries, but only while the holder is being probed.
The answer to the first ended the probing in the same round, so 26 copies of 870 kB went whole.

**Fix.** A repeat also goes empty if the holder is known to be past its start.

**Test.** `TestTheRepeatsOfAProbeThatHasBeenAnsweredGoWithoutTheirEntries`.
