# `status` counted on holders that met only through the third

**Found by** an independent tester (a model), on membership.

**How it showed.** Two holders advertised addresses that nobody could dial. All three said that the Body survived a loss, and the loss of the hub stopped it.

**Cause.** Any holder with an address counted as one that can be dialled.

**Fix.** Members announce which of their sessions are direct. `status` tries every set of losses against those links, and asks whether a holder would still reach a majority within one relay.
That replaces the rule for holders that only dial out.

**Cost.** None known.

**Test.** `TestHoldersThatMeetOnlyThroughAnotherDoNotSurviveItsLoss`.
