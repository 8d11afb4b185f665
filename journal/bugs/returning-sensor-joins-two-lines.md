# A sensor that returns to its host joins two half lines

**Found by** an independent tester (a model), on recent fixes. `776ca872` has it too.

**How it shows.** Two hosts on one machine offered a pipe whose lines come in two writes. The sensor left A in the middle of `freezer=-18`, and B was then killed in the middle of `oven=220`.
A got the sensor back and saved `freezer=220`. Nothing reported that.

**Cause.** A host keeps the pipe, and its half line, for 30 s after the sensor has left. It learns of [another reader](two-sensors-one-port.md) from that one's locks, and looks at them only when it reads. B came and died between two looks, and its locks went with it.

**Still open.** No fix has been tried. A host could doubt its half line whenever the sensor has run elsewhere in between.

**Test.** `TestASensorThatReturnsDoesNotJoinItsHalfLineToAnother` is marked to fail.
