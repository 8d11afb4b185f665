# A component ran on a host that did not offer what it needs

**Found by** an independent tester (a model), on real hosts.

**How it showed.** A host had two Bodies, so only its operator could add to its offers. Another member ran `offer --member h2 --add display`.
A saved plan placed an output there, which took all 50,000 waiting values before the host objected.

**Cause.** A host only withdrew offers that it had seen recorded. The leader plans as soon as it has proposed the offer, so the objection always came after the plan. Only `exec` was refused in advance.

**Options,** both argued.

| Option | Verdict |
|---|---|
| The host withdraws, in advance, each need of the deployed program that it does not allow | A deploy has the same race |
| **The host lists what it allows, and the leader counts on nothing else** | Chosen |

**Fix.** From version 7, a hello lists the capabilities of an allowance that is closed. The host still withdraws what it sees recorded, which is all that a leader of version 6 reads.

**Test.** `TestNothingRunsOnAnOfferBeforeItsOperatorHasMadeIt` failed three times of three before.
