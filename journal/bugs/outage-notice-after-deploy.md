# A host that restarted alone sent no notice of the outage

**Found by** making a passing test stricter: it asked which host had sent the notice, and that was the laptop.

**How it showed.** A program with an `outage` was deployed, all holders were killed, and one started again. It never sent.

**Cause.** A disk learns how far the log is committed with the next entry. Nothing had followed the deploy and its plan, so the host did not replay the deploy, and had no program without a leader.

**Fix.** A host that loads a program with a notice asks for one record, which carries that news to the disks. Other programs need no such record, since they do nothing without a majority.

**Test.** `TestEachOutageHasOneNotice` requires the record. `TestAnOutageHasOneNoticeThroughRestartsAndNoneFromALaptop` failed before the fix and passed after it. It now also sends a value, so that it cannot race that record.
