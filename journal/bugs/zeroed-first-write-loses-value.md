# Zeros in place of the first write of a segment lost a value unreported

**Found by** an independent tester (a model), on the fixes to disks and holders.

**How it showed.** A lone holder lost power, and the block with its last saved value then read as zeros. That write had begun a segment. The value was gone, and neither the log nor `errors` said so.

**Cause.** A frame overwrites the [end mark](garbled-header-is-not-torn.md) before it, unless it begins a segment. The old segment then still ended in a mark, and the new one looked unused.

**Fix.** Once such a frame is durable, and before it is acknowledged, the old mark is erased. Erasing it first would make a sound log count as torn if the frame were never begun.

**A second fix.** A process that was killed between the two writes left the mark, so the gap stayed open until its successor had written one more frame. Opening the log now finishes the erasing, as it already synced the last frame. `TestAMarkThatAKillLeftIsErasedAtTheNextStart` fails without that.

**Cost.** The first commit of each segment, which is up to 4 MiB long, takes a second sync.

**Test.** `TestALastFrameThatIsGarbledWithItsHeaderIsToldAfterAReboot` no longer skips this case, and fails without the fix.
