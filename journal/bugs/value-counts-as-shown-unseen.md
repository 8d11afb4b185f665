# A value counted as shown, and nobody could have seen it

**Found by** two independent testers (models), in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| A ring was confirmed behind an open "Why?". | A modal sheet is above everything. | The cards move into the sheet while it is open. Closing the sheet at each value would have made it useless beside a thermostat, and giving the displays up would have left a lone screen deaf. |
| Five pictures on a tablet were cropped, down to nothing, and a record showed two fields of ten. | The cards shared a fixed height by shrinking. | A card is never smaller than its latest value. Pictures shrink in four steps. If the cards still do not fit, they scroll, and each new value is painted in sight before the next is drawn. |
| Eight rings showed as four, in a list that looked complete. The note of dropped values was 20 rows down. | Nothing counted the rest. | The card's heading counts the values that are out of sight, and those that were not kept. |
| A proxy forgot the screen's idle response, and the tab kept its displays without getting their values. | Both leases counted only the tab's calls, which use another connection. | The host writes an empty line each second, and the tab opens a new response after 3 s without a byte. |

**Tests.** `TestAValueShowsAboveAnOpenSheet`, `TestEachLatestValueShowsWholeOnACrowdedScreen`, `TestACardSaysHowManyValuesAreOutOfSightOrNotKept` and `TestAScreenWhoseResponseHasDiedOpensAnother`.

During an upgrade, a new page that is served by an old host gets no empty lines, so it opens its response again every 3 s while it is idle.

## Scrolled away before a frame

A second independent tester (a model) rang once, which gave a picture on one display and a long note on another. The picture was confirmed, and had been in sight in no frame. The page waited for a paint only if its cards already overflowed, and it was the next value that made them do so.
It now always waits, which costs two frames for each display that has news. `TestAValueIsPaintedBeforeAnotherDisplayScrollsItAway` failed before, at a phone's size.

That tester also had 60 rings wait under a `keep` of 100. All were confirmed, 20 were listed, and the card counted only those. It now also counts what a burst pushes off its list (`TestACardCountsTheWaitingValuesThatItHasNoRoomToList`).
