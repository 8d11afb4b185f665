# The page showed old values as current

**Found by** an independent tester (a model), on the page.

**How it showed.** A tile kept its last value, unmarked, without a majority or a host for the display. For 8 s after its host fell silent, or a hidden tab came back, the page said that everything was running.

**Cause.** Tiles had no notion of age, and the page doubted itself only once a poll had failed.

**Fix.** A tile is marked at once without a majority, and after three pulses in which newer values exist or wait and none has come. The whole page dims once a pulse is 2.5 s overdue, which it also checks as a tab comes back.

**Cost.** A host that takes seconds to answer makes the page dim for a moment.

**Test.** `TestThePageMarksWhatMayBeOld`, which failed before.
