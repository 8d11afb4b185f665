# `deny unconfined` made a host's first Body a later one

**Found by** an independent tester (a model), on co-ops and shared hosts.

**How it showed.** After `deny unconfined`, a host that only dials out might no longer dial a newer member of its only Body, which stopped a running majority. `coop replace` then gave a tenant the first Body's rights on such a host, since it seemed to have none.

**Cause.** One field said both that a Body came first and that its commands are unconfined. So `allow unconfined` also lifted a later Body's bounds on memory and dialling.

**Fix.** The operator's choice first saves the rank in a field of its own. Dialling, memory, the one address and handovers go by the rank, and only commands by the choice.

**What lost,** on paper. Taking a host's only Body for its first would promote a tenant that `coop replace` happened to hand over early.

**Cost.** The field waits for version 5 of the Body. A choice that was made before then has overwritten the rank, and nothing in the folder gives it back. `allow network any` and `allow memory` restore what such a Body lost.

**Test.** `TestAChoiceOfConfinementChangesNoBodysRank`, which failed before in all three ways.
