# A confined `tail -F` repeated readings, skipped others, or went silent

**Found by** two independent testers (models), on the fixes and on connectors.

**How it showed.** A later Body's sensor followed two logs that lay directly in the home folder. Each rotation of one made 30 of 90 readings of the other enter twice,
and of bursts just after a rotation, 62 of 180 were missed. If a log's subfolder was made after the sensor had started, nothing came at all, and nothing said so.

**Cause.** Landlock grants the folders above the host's entry by entry, as the command starts. So [the command was started again](sensor-command-not-confined.md) when a file was replaced, and `tail` begins with the last ten lines. A new folder was not noticed.

**Fix.** A seccomp filter shows the host each file that a confined line sensor opens for reading. If it is a plain file in an entry that has come since, and a new start would be granted it, the host opens it and passes the descriptor.
Every other call goes on to Landlock, so a command that changes the name meanwhile gains nothing.

What cannot be lent, such as a program to run or a file to write, still starts the command again, now also if it lies in a new folder. One loop looks for that and for [a change of confinement](deny-unconfined-leaves-sensor.md).

| Option | Why it lost |
|---|---|
| Grant reading in the folder | A right holds for all that is below, and the host's secrets are |
| Cover the secrets in a mount namespace | Some systems let no ordinary user make one, and it needs a helper program between fork and exec |
| Being shown `execve` too | Go's thread waits for the first one without yielding, so the host could never answer |
| Refuse a command that names such a file | Most are scripts that are never replaced |

**Cost.** Each such opening waits for the host, and a signal meanwhile can make it fail with `EINTR`. A daemon that the command leaves behind can open nothing once the host has gone.
Where the host may not read its children's memory, or a container has such a filter already, or a program uses the older `open` call, the restart remains, and takes up to 5 s.

**Test.** `TestAConfinedTailOfTwoLogsRepeatsNothingWhenOneIsRotated`, `TestAConfinedSensorReadsNewFilesButNoneThatIsHidden` and `TestAConfinedSensorIsStartedAgainForANewFileThatCannotBeLent`, which failed before.
