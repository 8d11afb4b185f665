# A card's Set sent twice

**Found by** an independent tester (a model), on the page.

**How it showed.** A slow double click, a second tap during "Sending…" and a held Enter key each saved the value twice.

**Cause.** Only a repeat within 500 ms was caught. A form's submit event has no click count.

**Fix.** The same value is not sent again while it is the input's last tap and unanswered. Second clicks and repeating Enter keys are stopped in one place, for the cards and the form.

**Test.** `TestACardSendsOnceAndTiesEachOutcomeToItsValue`, which failed before.
