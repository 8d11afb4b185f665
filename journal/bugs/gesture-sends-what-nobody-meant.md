# A gesture sent a value that nobody meant

**Found by** an independent tester (a model), in Chromium with touch emulated.

| How it showed | Cause | Fix |
|---|---|---|
| A finger on a slider's track scrolled the page, and also saved 24.5 in place of 20.5. | The thumb jumps to the finger before the browser knows that it scrolls. The browser then cancels the pointer, and still reports a change when the finger lifts. | After a cancelled pointer the slider goes back to its value, and sends nothing until the next gesture. |
| Two quick taps on Set sent 5 twice, and on a switch flipped it back. | Only buttons had a guard against a bounce. A tile's own guard lasts until the first value is saved, which takes a few milliseconds. | All three share `bounceGuard`. A switch has it on its container, since its first tap can replace the two buttons with the switch, under the same finger. |
| After a refusal the field went back to the old value, and a second tap saved that. | The field counted as unedited once it was submitted. | It stays edited until its text is saved. |

One older test required the field to go back after a refusal, and now requires the typed text.

**Tests.** `TestScrollingFromASliderSendsNothing` and `TestADoubleTapSendsOneValue`, at a phone's and a tablet's size. The second dates its touches itself, so a busy machine does not stretch the gap.

## One guard for the page

A second independent tester (a model) broke that fix in four ways.

| How it showed | Cause | Fix |
|---|---|---|
| A double tap on Close, on OK, or on a button whose display grew and moved the tiles, flipped another tile's switch. | Each control had a guard of its own, which had not seen the first tap. | `gestures.js` notes every press on the page. One within 500 ms of the last, on the same element or within 24 pixels, sets no control. |
| A double tap on Set sent 4.50 twice. | The guard compared the typed text, and the page had rewritten it to 4.5 in between. | The same. Only typing begins a new gesture. |
| A finger that stopped a flicked page on a slider set it. | The browser cancels no pointer then. | Chromium marks such a touch as one that cannot be cancelled, and the slider ignores it. |
| A tap on the warning that the house is not answering switched what lay behind it. | The warning let touches through. | It takes them. |

We first had a slider wait for its click, which the browser withholds when a touch stops a flick. But it gives none for a true tap on a slider either.

**Tests.** `TestTheSecondHalfOfADoubleTapSetsNothingThatCameUnderTheFinger`, `TestADoubleTapSendsTextThatThePageRewritesOnce`, `TestATouchThatStopsAFlickLeavesASlider` and `TestATapOnAWarningSetsNothingBehindIt`. The third marks its touch itself. The tester's script flicks a real page, and passes too.

**That guard failed both ways,** as a third tester (a model) showed. It counted from the start of the first press, so a firm press with a bounce entered twice. And it swallowed a quick correction to the neighbouring choice, or a drag just after a tap on a slider.
It now counts from the press's end. A press on another element is a repeat only if the first one's is no longer in its place, and a slider heeds only that case. `TestAQuickCorrectionIsMeant` has the slider; the other two were checked with the tester's script alone.
