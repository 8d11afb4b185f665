# A value that passed a stuck one was cancelled by it

**Found by** an independent tester (a model), a quarter of an hour after `a627da06` let one source [pass another on a shared connection](../shared-connections.md). No release has it.

**How it showed.** Smoke and photos share a connection to a `held`, `debounce`, `sequence` or `window`, or to a block in front of one. The photo's other path has no host. Smoke that came half a second after a photo never came out, or came in the photo's window, and nothing was reported.

**Cause.** The smoke was skimmed into the block, and set its timer. But `stall.holdTimers` still held that block's timers for the photo, which might cancel them. When the host returned, the older photo did.

**Fix.** Nothing is skimmed at or in front of a block that may have timers (`shape.Bypass.Timed`). The smoke [waits there](other-sources-wait-at-a-meeting.md#what-is-open), as it did before. At first all custom kinds counted, but a program now notes which have no timers (`Untimed`).

Letting those timers go on would end the wait too, and is what happens if the smoke has a connection of its own. But a photo's own timer could then [pass its cancel](timer-passes-its-cancel.md) in more programs, so that needs the order test to draw such programs first.

**Tests.** `TestAValueDoesNotPassAnotherThatWouldCancelItsTimer` failed with `12` for `12 99`, and the tester's script passes with the timers at the meeting and behind it.
For a while `TestSkimmingTakesEachValueOnceAndInOrderThroughAnyPlans` did not expect the smoke early at its custom kind. It does again.
