# Two sensors on one port saved numbers that were never sent

**Found by** an independent tester (a model), on sensors and files.

**How it showed.** Over half the readings were missing, and one was 2321503 volts.

**Cause.** Each sensor opened the port, and each read took bytes from the other.

**Fix.** A process has one reader for each device (`device/sensor/tap.go`), which gives every line to every sensor, of any Body. One that falls 8 MiB behind loses
whole lines, and says so. A port is always read, since an overflow in the kernel tears lines.

**What failed.** Refusing the second sensor would forbid the plain way to take two fields. A file lock would let a paused host keep its successor out.

**Cost.** Sensors that share a port must agree on `baud`. Two host processes on one machine are not kept apart.

**Test.** `TestTwoSensorsOnOnePortEachGetEveryLine`, which failed before.
