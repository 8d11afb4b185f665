# The fleet took waits after a reboot for stuck values

**Found by** a run of `bodylab fleet --seed 2702 --bodies 290 --full 290 --processes 25 --hit 96 --tick 100ms --threads 4 --scenario storm,churn --duration 200s` at `8d74d17`, on 32 cores that other work shared.

**How it showed.** It had 25 violations. The five that the report listed were values of one Body with no outcome for 35.7 s while a majority was up.

**Cause.** The judge was wrong. With `--rate 200 --tick 200ms` on 6 cores, the same schedule gave 36 s in one Body and 32 s in another. In both, a holder rebooted while another slept, and `status` said that the Body
[waited for it](one-old-image.md), which no promise covers. The judge had seen that, but marked no wait while a Body also lacked a display. Each input then counted as a violation.

Seed 3101, with 60 Bodies at full rate on 6 cores, had recoveries of up to 40 s in two runs. By their schedules and logs these were the same wait, which the judge had not seen at all.
It stopped asking at the first answer that claimed a majority, which may be from before the loss was noticed, and it asked whichever member its client used, even across a split.

**Fix.** A wait counts whatever devices are up. The judge asks the members of the majority in turn, for at least 5 s unless a value is saved. Only a Body that says that it waits is excused, as before.
A report counts the violations of each rule, and lists the first of each kind.
At `1b7b8a1` the first run has no violation: 588 million inputs were saved, the slowest of 1,413 recoveries took 1.8 s, and 41 waits after a reboot took up to 36 s.
Nor has seed 2703, with 375 Bodies and 125 hit. Its slowest recovery took 4.4 s, but values took up to 13 s to flow after a return.

**What failed.** At first those answers went to the checker as claims. They overtook others from the same host, and four epochs seemed to go back.

**Test.** `TestOnlyAWaitAfterARebootExcusesAValueWithAMajorityUp`, `TestAWaitAfterARebootIsSeenPastAnOldAnswerAndASplit` and `TestAFloodOfOneKindOfViolationHidesNoOther`, which fail without their fixes.
