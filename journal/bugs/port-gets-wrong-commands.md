# A serial port missed a command, or got one that nobody gave

**Found by** an independent tester (a model), on connectors, with pseudo-terminals.

**An unplugged port became a file.** A `file` effect created whatever was missing, so OFF went to a new plain file, counted as done, and kept the port from getting its name back.
Now nothing is created under `/dev`, except in `/dev/shm`, or under a name that the effect has seen stand for a device or a pipe. The command waits, and the host withdraws the file. A name outside `/dev` that is already gone when the host starts or the program is deployed looks like any new file, and is still created.

**A command was joined to the stump of another.** A port took nothing for 10 s in mid-line. That action was rightly in doubt, but the device later got `SET 020SET 0206`.

| Option | Why it lost or won |
|---|---|
| End the stump with a newline, as in a plain file | The device would carry out `SET 020`, a value that nobody gave. |
| Flush the port's buffer | That holds earlier commands, which count as done. |
| **Write the rest before the next line** | The action is in doubt, so it may happen once, and only whole lines reach the device. |

The rest is kept in the host's memory, and is dropped if the port is plugged in anew. So a stump still meets the next line if the host restarts while its port is stuck.

## Still open

An independent tester (a model) then showed that the rest is written however late: an UNLOCK became a whole line 20 s after its expiry, and after `settle drop`. The fix stays, since the old bug was worse. It sent the same stump just as late, and lost the next command with it, unreported.
Once a stump is in the port's buffer, every later newline ends it in some way. The remedy is to make none, by writing a line only while the port's output queue is empty. A pseudo-terminal always says that it is, so that needs a real port to test. `TestALineThatAPortTookInPartIsNotFinishedAfterItsExpiry` is marked to fail.

**Tests.** `TestACommandWaitsForAPortThatIsUnplugged` and `TestALineThatAPortTookInPartIsFinishedBeforeTheNext`.
