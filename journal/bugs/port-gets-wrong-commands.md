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

## The rest was written however late

An independent tester (a model) then showed that an UNLOCK became a whole line 20 s after its expiry.

**Fix.** A line is begun only while the port's buffer is empty, so a real port takes any of up to about 4 KiB whole. No write goes on past its line's expiry.
If a line has expired in part all the same, every later newline would end it in some way. So later actions wait, with the reason, until the device is plugged in anew or the host restarts.

| Option | Why not, on paper |
|---|---|
| End the stump with a byte that spoils it | No byte does that for every device. One that reads `SET 020` up to its first non-digit would obey. |

**Tests.** `TestALineThatAPortTookInPartIsNotFinishedAfterItsExpiry` was marked to fail. `TestNoLineIsBegunBehindOneThatAPortHasYetToSend` plays the kernel's count, since no real port was at hand.

## Still open

One whole line can lie in the buffer of a port that has stuck. It counts as done, and goes out if the port moves again. Flushing it could leave the device a stump, and nothing could be tried on a real port.
`TestALineThatAStuckPortsBufferHoldsPastItsExpiryIsNotDone` is marked to fail. An effect does not hear of `settle drop` either, so a stump without an expiry is finished after that too.

**Tests** of the first two: `TestACommandWaitsForAPortThatIsUnplugged` and `TestALineThatAPortTookInPartIsFinishedBeforeTheNext`.
