# Half a line is saved if a port pauses as it is opened (open for a device's first pause)

**Found by** the project's own reasoning, before any tester.

**How it showed.** A device stops for a second within `218`, just as the sensor opens its port, and `8` is saved.

**Cause.** A quiet first second is taken for the start of a line.

**Fix.** A device that pauses so has a habit of it, as when it prints a label and then measures. Once it has been silent in mid-line for half a second, the sensor's bookmark says so,
and from then on the first line after each opening is a failed reading, on any host.

**Why the rest cannot be fixed.** Take two devices that have never been seen to pause. One sent `21` before the port was opened and sends `8` two seconds after. The other is a button that sends `8` then.
A closed port keeps nothing, so the host gets the same bytes at the same times, and must treat them alike: it saves half a line of the first, or refuses a whole one of the second.
Refusing would cost every button and card reader its first line after every start, to guard against a pause that the device has never shown.

**Cost.** A device that has paused once, or that ends its output with a prompt, has one line in `errors` after each quiet opening.

**Test.** `TestAPortThatHasPausedInMidLineIsNotTrustedAsItIsOpened`, which failed before. `TestALineThatPausesAsThePortIsOpenedIsNotSavedInPart` is an expected failure.
