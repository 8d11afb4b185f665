# Off, tapped just after On, was dropped

**Found by** an independent tester (a model), using the page in Chromium.

**How it showed.** On was tapped near its right edge, and 200 ms later Off near its left. The alarm stayed armed.

**Cause.** The page drops the second click of a double click, and went by the browser's count alone. A browser counts by time and distance, whichever element is hit.

**Fix.** A click is a repeat only if the one before hit the same button. Dropping the rule altogether was not an option, since a system's double click may take longer than the page's own half second. It costs nothing.

**Test.** `TestAQuickTapOnTheNextButtonIsNoDoubleClick`, which failed before. It also checks that a third click, on the same button, is still dropped.
