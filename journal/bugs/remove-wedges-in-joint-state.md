# `remove` stuck in the joint state beside a damaged large value

**Found by** an independent tester (a model), on the latest fixes.

**How it showed.** A lone holder had a damaged large value that nobody had read. Removing it stayed at "changing from a to b", and the Body needed both hosts.

**Cause.** The change could end only once the heir had every large value. It began unless one had been [missing](lost-large-value-blocks-holders.md) for 10 s.

**Fix.** A change that deletes a copy begins only once a new holder has every large value. A lone holder's heir first reads its own, since both copies may be damaged.
Until then the old holder works on alone, and the trouble `missing` names the remedy.

**What lost.** Raft cannot take a joint state back. Ending it, and keeping the old holder as a standby, would add a step to every removal.

**Cost.** That heir's reading comes before the change, and is repeated in it for what was read over a minute earlier.
Of three or more holders none reads first, so unread damage to every copy still keeps a change open. That is meant, since the leaving copy may yet be read.
The Body works on, `remove` says why it waits (`TestARemovalSaysThatItWaitsForAMissingLargeValue`), and the change ends once the removed host has been off for 10 s.

**Test.** `TestAHandoverThatCouldNotEndDoesNotBegin`, whose two cases failed before.
