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

**What is left.** Copies of a lone holder have no sources, since its state is the Body's by definition. If it goes wrong between filling its first standby and its second, the first is overruled, and keeps its copy.
An independent tester (a model), on this fix, showed that a copy from before version 5 has none either. A wrong leader and its copy then overruled the sound holder at the first comparison.
No fix has been tried, and `TestACopyFromBeforeVersion5IsNoWitness` is marked to fail.

**Cost.** If holders differ after a copy, and before a whole round of comparisons, the owner may have to choose. The log's metadata has up to 11 more bytes meanwhile.

**Test.** `TestAStandInDoesNotDecideADisputeForTheLeaderThatFilledIt` was marked to fail. It now keeps enough log for the absent holder, and times no recovery while the Body is meant to stand still.
`TestAStandInThatWasFilledBeforeADisputeIsNoWitnessEither` fails without the sources, and `TestACopyBecomesAWitnessOnceAllHoldersHaveAgreed` if they are never forgotten.
