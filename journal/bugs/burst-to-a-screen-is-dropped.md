# A burst to an open screen was dropped, and `losses` did not say so

**Found by** an independent tester (a model), in Chromium.

**How it showed.** Of 30 values that were sent at once to a display with the default `keep`, an open and healthy screen missed nine. The card [said how many were not kept](value-counts-as-shown-unseen.md), but `bodyline losses` said that nothing was lost.

**Cause.** `judge.Gone` let all but the newest `keep` values go as soon as they were written, and a screen gets 16 at a time. The Body kept no count of the values that `keep` dropped before anybody took them.

**Fix.** From version 7, the record that gives a display to a screen also suspends its count. The leader then expires only what is both beyond that count and over 30 s old. A screen's confirmation says how many values it was not given, and the judge adds them to one entry of `losses` for each display. That entry does not fail `health`, since the program chose its `keep`.

| Bound for a screen that is always slower than its source | Why it stands or lost |
|---|---|
| None | It lost. The screen would fall behind for ever, and fill the Body. |
| A larger count, such as 1,000 | It lost. A camera's screen would be minutes behind, and a larger burst would still be cut. |
| An age | It stands. Such a screen is up to 40 s behind, since the leader looks every 10 s. |

A `keep` below the default is left as it is. Whoever writes `keep = 1` for a camera wants the newest picture, and not half a minute of old ones.

A later tester (a model) killed a screen's host amid a burst, and 235 of 400 values went in the moment between its two sessions. A display that loses its screen now keeps its burst for 30 s more. And since that could fill a small Body, which `keep` is there to prevent, a Body that is half full drops it at once. We first did that only in a full one, which had refused inputs by then. The tests are `TestABurstWaitsForAScreenThatComesBack` and `TestABurstForASlowScreenDoesNotFillTheBody`.
The count in `losses` can include up to 16 values that a screen drew and never confirmed.

Drops are listed only once a screen has shown a later value. A reader learns of them from the gap in its numbers, as before.

**Tests.** `TestAnOpenScreenShowsAllOfABurst` and `TestLossesCountsWhatADisplayDroppedUnshown` failed before. `TestADisplayKeepsABurstOnlyWhileAScreenHasItAndNotForEver` has the bound, and the simulator's story `screens` has such a display under faults.
