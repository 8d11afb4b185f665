# Two sensors on one port saved numbers that were never sent

**Found by** an independent tester (a model), on sensors and files.

**How it showed.** Over half the readings were missing, and one was 2321503 volts.

**Cause.** Each sensor opened the port, and each read took bytes from the other.

**Fix.** A process has one reader for each device (`device/sensor/tap.go`), which gives every line to every sensor, of any Body. One that falls 8 MiB behind loses
whole lines, and says so. A port is always read, since an overflow in the kernel tears lines.

**What failed.** Refusing the second sensor would forbid the plain way to take two fields. A file lock would let a paused host keep its successor out.

**Two host processes on one machine** still tore each other's lines, as a review of the journal (by a model) pointed out. A test then saved 1234679 for 123456789.
On Linux, each reader now holds a shared lock on the port whose offsets are the times of its last read. A line is a failed reading if another has read since this one's last read, or has closed the port. A paused host reads nothing, and so costs its successor nothing, unless it was paused within a read or in the port's first second.

**Two hosts on one named pipe** saved 108 for the ends of two lines. The port's rule would not do, since hosts that take turns at whole lines, as from `echo`, tear nothing and would lose good readings.
So a reader of a pipe also locks one byte while it reads, and keeps that lock once it has met part of a line. A line is doubted only if another host has read in between, and one of them has met such a part.

**macOS** has none of these locks, so a host there now refuses a sensor on a pipe or port, and names the remedy: a Linux host, or a `command`. Such sensors had never been run there. `TestAMacRefusesAPipe` plays that system on Linux.

**A dropped good line.** An independent tester (a model) also found that a move between two hosts of one machine cost a good line of a pipe whose lines come in parts. The old host closes the pipe 30 s later, and its locks go with it, so its successor could not tell whether it had read first.
Now [the kernel tells it](returning-sensor-joins-two-lines.md). `TestAHostThatOnlyClosesAPipeCostsItsSuccessorNoLine` failed before.

**What failed for that.** In `64bc60c5`, a host whose sensors had left said so with one more lock, and its successor trusted that when it closed the pipe. Another independent tester (a model) had such a host get the sensor back, read half a line and die.
The other host had last seen it idle, and joined its own old half to the rest: `freezer=220`, of `freezer=-18` and `oven=220`. So the fix was undone. A lock dies with its holder, and so cannot promise that it will not read again.

**Cost.** Sensors that share a port must agree on `baud`. Each read of a port takes seven more system calls, and each of a pipe ten.

**Test.** `TestTwoSensorsOnOnePortEachGetEveryLine`, `TestTwoHostsOnOnePortSaveNoTornReading` and `TestTwoHostsOnOnePipeDoubtOnlyLinesThatTheyMayHaveTorn`, which failed before.
