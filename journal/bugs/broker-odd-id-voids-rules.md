# A client id with `#` voided all later rules

**Found by** an independent tester (a model), on the Body's broker.

**How it showed.** A user had a rule with `%c`, and then two plain ones. The client "Lamp #2" was refused the plain topics too, which was reported.

**Cause.** A pattern that a client's names could widen ended the search for a rule.

**Fix.** Such a rule is passed over if it allows something. One that denies still refuses all that comes to it, so that no id escapes a denial.

**Cost.** None.

**Test.** `TestAnOddClientIdVoidsOnlyItsOwnRuleAndEscapesNoDenial`, which failed before.
