# A gesture sent a value that nobody meant

**Found by** an independent tester (a model), in Chromium with touch emulated.

| How it showed | Cause | Fix |
|---|---|---|
| A finger on a slider's track scrolled the page, and also saved 24.5 in place of 20.5. | The thumb jumps to the finger before the browser knows that it scrolls. The browser then cancels the pointer, and still reports a change when the finger lifts. | After a cancelled pointer the slider goes back to its value, and sends nothing until the next gesture. |
| Two quick taps on Set sent 5 twice, and on a switch flipped it back. | Only buttons had a guard against a bounce. A tile's own guard lasts until the first value is saved, which takes a few milliseconds. | All three share `bounceGuard`. A switch has it on its container, since its first tap can replace the two buttons with the switch, under the same finger. |
| After a refusal the field went back to the old value, and a second tap saved that. | The field counted as unedited once it was submitted. | It stays edited until its text is saved. |

One older test required the field to go back after a refusal, and now requires the typed text.

**Tests.** `TestScrollingFromASliderSendsNothing` and `TestADoubleTapSendsOneValue`, at a phone's and a tablet's size. The second dates its touches itself, so a busy machine does not stretch the gap.
