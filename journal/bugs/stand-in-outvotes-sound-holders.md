# A stand-in with a copy of a wrong leader outvoted sound holders

**Found by** an independent tester (a model), on the fixes to disks and holders.

**How it showed.** The leader's state was altered under a valid checksum, as bad memory could do, and one sound holder was stopped. A fourth member stood in. Both sound holders were then overruled, and the wrong state stayed. Each kept its own as `data/kept-*.backup`.

**Cause.** A new holder is filled from the leader, and [the comparison of contents](holders-differ-unnoticed.md) counts it as a second witness.

**A first step.** The [stand-in after 10 s](laptops-take-the-majority.md) was undone, so this took an absence of five minutes again.

**Fix.** From version 5, the offer of a copy names its source and that one's sources, and the receiver saves them with the switch to the new state (`replica/kin.go`). Holders that share one count as one witness.
A replica forgets its sources once all holders have agreed on every stretch, from the first to the last. That also covers a sleeper that is given a copy when it wakes, which had the same flaw.
With no majority of witnesses, [the Body stops](holders-differ-unnoticed.md#one-against-another), and asks nobody to stand in.

| Option | Why it lost |
|---|---|
| Ask nobody to stand in during a dispute | It covers only differences that have been found already. |
| A copy is no witness at all | A copy and a sound holder could not overrule a source that went wrong later. |

**Two exceptions that were wrong.** Copies of a lone holder had no sources, since its state is the Body's by definition. If it went wrong between filling its first standby and its second, the first was overruled.
An independent tester (a model) showed the same for a copy from before version 5, which noted no sources. Both exceptions are gone: every copy names its source, and a state from before version 5 counts as kin to every other.

The holders of a new Body are therefore one witness until their first whole comparison, which takes a minute of work for each 8 MiB. Five simulated stories spoilt a holder in the Body's first second, and now stopped it. They now wait for that comparison first.
Comparing at once after each change of holders would have kept them as they were, but it needs a second trigger for audits, and helps only against damage in that first minute. It was not built.

**Cost.** If holders differ after a copy, and before a whole round of comparisons, the owner may have to choose. The log's metadata has up to 11 more bytes meanwhile.

**Test.** `TestAStandInDoesNotDecideADisputeForTheLeaderThatFilledIt` was marked to fail. It now keeps enough log for the absent holder, and times no recovery while the Body is meant to stand still.
`TestAStandInThatWasFilledBeforeADisputeIsNoWitnessEither` fails without the sources, and `TestACopyBecomesAWitnessOnceAllHoldersHaveAgreed` if they are never forgotten.
`TestAStateFromBeforeVersion5MayBeACopyOfAnyOther` fails with one exception, and `TestALoneHolderAndItsLaterCopyDoNotOverruleItsEarlierOne` with the other.
The first replaces a marked story, which the fix passed while the simulator could still run version 4.

**Two samples of seeds.** The source's id in a lone holder's offer gave every simulated seed a new meaning, and two sampled tests then failed.
A marked miss no longer showed in its 30 seeds, so it may now take 500, like its sibling. And in one seed of `narrow-large-state`, of about 750 that we played, a holder and its clone took each other's sessions three times a second. Each turn began a new copy, and the outputs stood still for a minute.
The real transport refuses the second process, and the simulator lets them take turns only to strain the log. On the code from before this fix, a scripted clone made 6 of 100 recoveries late when they took turns, and none when the second was refused.
So that story now refuses it, and `TestClonesThatTakeTurnsOnANarrowLinkHarmNothing` keeps the turns, under every check but that of time.
