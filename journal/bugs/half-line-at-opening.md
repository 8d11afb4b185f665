# Half a line is saved if a port pauses as it is opened (open)

**Found by** the project's own reasoning, before any tester.

**How it showed.** A device stops for a second within `218`, just as the sensor opens its port, and `8` is saved.

**Cause.** A quiet first second is taken for the start of a line.

**Fix.** None. The bytes and their timing are those of a quiet device that sends `8`.

**What failed.** Always dropping the first line would lose a button's first press after every start.

**Cost.** None.

**Test.** `TestALineThatPausesAsThePortIsOpenedIsNotSavedInPart` is an expected failure.
