# A sensor that returns to its host joins two half lines

**Found by** an independent tester (a model), on recent fixes. `776ca872` has it too.

**How it shows.** Two hosts on one machine offered a pipe whose lines come in two writes. The sensor left A in the middle of `freezer=-18`, and B was then killed in the middle of `oven=220`.
A got the sensor back and saved `freezer=220`. Nothing reported that.

**Cause.** A host keeps the pipe, and its half line, for 30 s after the sensor has left. It learns of [another reader](two-sensors-one-port.md) from that one's locks, and looks at them only when it reads. B came and died between two looks, and its locks went with it.

**Fix.** A reader also watches the pipe or port with inotify. The kernel then tells it of any read between two of its own, by any program, and that news outlasts the other reader.
If only the other had met part of a line, the sensor's bookmark says so, and the next line is doubted too.

**What is left.** The kernel joins reads that follow each other into one event, so the locks still cover a read that comes during a host's own.

**No watch to spare.** A host that could get no watch went on in silence with the locks alone, which brought this bug back. We saw that when a hundred repeats of these tests had used up the machine's inotify instances.
Such a sensor now opens nothing, names the setting to raise, and is tried again. Doubting only the first line after each absence would have kept it running, but a rival can also come and die while the sensor is here.

**Cost.** Each open pipe or port takes a descriptor, and one of the user's inotify instances, of which Linux allows 128 by default. Each read takes four more system calls.

**Tests.** `TestASensorThatReturnsDoesNotJoinItsHalfLineToAnother`, `TestASensorThatCouldNotHearOfOtherReadersWaitsAndTakesNothing` and `TestASensorThatReturnsDoubtsTheEndOfALineThatAnotherHostBegan`, which failed before.
