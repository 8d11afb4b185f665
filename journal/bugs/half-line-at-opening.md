# Half a line was saved if a port paused as it was opened

**Found by** the project's own reasoning, before any tester.

**How it showed.** A device stops for a second within `218`, just as the sensor opens its port, and `8` is saved.

**Cause.** A quiet first second is taken for the start of a line.

**What failed.** The sensor learnt whether its device ever paused in mid-line, and distrusted a first line only then. The first such pause still gave a wrong reading.

**Fix.** The first line after a port is opened is never a reading. If the port was quiet at first, the line goes to `errors` with its text. The learnt habit is gone for ports.
Pipes keep it, since their usual writer opens the pipe for one whole line.

**Why nothing better is possible.** One device sent `21` before the port was opened, and sends `8` two seconds after. Another is a button that sends `8` then.
A closed port keeps nothing, so the host gets the same bytes at the same times, and must treat them alike.

**Cost.** A button or card reader has its first line in `errors` after each opening, unless it begins its lines with a newline, or greets when its port is opened.

**Test.** `TestALineThatPausesAsThePortIsOpenedIsNotSavedInPart`, which repeats the pause until the host has heard it as one.
