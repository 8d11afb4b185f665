# A sensor's command runs under a lease

**Problem.** The manual says that a source runs on one host at a time. The judge keeps a deposed source's readings out, but a command can do more than read: people run Node-RED as a `sensor`.
An independent tester (a model) had a command log its host. A cut gave about 2 s of overlap, and a pause of the host's process gave overlap for the whole pause, in three runs of three each.
A clean stop also killed the command without SIGTERM, so a program that saves on exit lost that data.

**Cause.** A successor began as soon as its plan was saved. The old host stopped only after 2 s without a majority, and a paused host does nothing at all, while its command is another process.

**Decision.** Such a source has a lease of 6 s, counted from when its host asked the leader whether the tenure stands. It asks each second, by the question that writes nothing to the log.

- The [warden](command-warden.md) has the deadline, on the clock that counts suspend. It kills at that, so it needs nothing from the host. A host that is awake sends SIGTERM at least 2 s before. Where there is no warden, the shell does the same with `sleep`.
- The log already has the fact that a successor needs. Each ended tenure leaves a loss report, which its host makes exact once the device has ended. A successor begins at once if the last report is exact, and otherwise after 6.2 s.
  The last report covers those before it, so a host that died for good does not delay every later edit.
- A stop sends SIGTERM to the command's group, and ends the renewals. The rest of the lease is its time to exit, and a host that is stopping waits for that.

Nothing new is stored or sent, so this works at version 5.

| Option | Why not |
|---|---|
| Only make the successor wait 2 s | It mends the cut, and not the pause. |
| Always wait out the lease | Every edit and every clean move would miss 6 s of readings. |
| Renew by a record, as effects claim | A sync each second for as long as the sensor runs, on SD cards. |
| Flag the tenure in the plan | It needs version 6, and cannot learn that the old command has exited since. |
| Leases for every source | A file or a subscription does nothing to the world, and would only fail over later. |
| A lease of 5 s | It would restart the command after 1.5 s without a leader, which a slow election can take. Now that is 2.5 to 3.5 s. |

**Measured,** once each on loopback. Without the lease, two hosts took 38 and 40 turns at a shared file within about a second of a cut and of a pause. With it they took two. A clean move of a command that exits at SIGTERM took 134 ms.

**Cost.** After a crash or a cut, the command starts elsewhere about 6 s later than before. A host that is paused for over 3 s restarts its command, even if it is alone.

**What no system can prevent.** If a whole machine is suspended, its command wakes together with its warden, and may run for the instant until that has killed it. Only the receiver could refuse what it does then.

**Tests.** `e2e/device/sensor_command_test.go` and `spawn/lease_test.go`. The simulator has no commands, so it does not run this.

## Two regressions

An independent tester (a model) found both.

**A quiet sensor was stopped for 6.2 s at every edit and restart,** against 0.2 s before the lease, so a doorbell missed presses. There were two causes.

- The search for earlier ends stopped only at a tenure that had taken a reading, so it found one old crash again and again. Now a tenure reports its end only once it knows that all before it have ended, and a successor looks at the last report alone.
  To trust any exact report without that delay would let an edit cut the wait short. So could two edits that take the command away and bring it back, which the first fix allowed. The test makes these edits during the wait.
- A lone host exited as soon as it had said that it was leaving, before it had reported the end of the tenure. It now waits for that report, within the 2 s of a handover. The first guess was that the lease had broken this report, but the release before did not make it either.

The next wrong guess was that a lone host's tenure outlasts its stop. A bookmark that said "exited" was built for that (bd2f9c87), and passed the tests. The host's log then showed that a plan does end the tenure, so the wait replaced it.
It would not do to trust a report only because it names this host, since a Body can start again within one process while its command is still exiting.

**A line printed at SIGTERM became a reading,** which failed or was lost, and `health` failed. The output is now read up to the signal, and discarded from there. The pipe stays open, so the command can still print and save.

Both tests failed first, the one with three gaps of 6.2 s.

**What is left.** A command that takes over 1 s to exit as its host stops may go unreported, and the next start then waits out the lease once.

## Two holes that reading found

**Two edits within a cut.** A sensor without a command delayed its report only if its host had seen the command under that name since it started. A host that had just started reported at once, and an edit that brought the command back then ran it beside the cut one.

Now every source reports its end only once the earlier tenures have ended, and the host's list of names is gone. A tenure that has lasted a lease knows that already, and a shorter one asks the leader once.
To store which tenures had a command would spare that question, but needs version 6 and a change to the judge. A host that is leaving waits for the answer, so no report comes too late because of it.
`TestAnySourceReportsItsEndOnlyOnceEarlierTenuresHaveEnded` failed before. It plays the driver on a virtual clock.

**A line at SIGTERM, while the host was paused.** The warden sent the signal, and on waking the host found the answer in the pipe behind true readings. `TestASensorsCommandGivesOnlyReadingsThroughAPauseOfItsLoneHost` gave `"Exiting"` as a reading.

| Option | Verdict |
|---|---|
| Discard what is read after the lease has lapsed | It loses the true readings of the pause. |
| The warden counts the bytes in the pipe | A host that is paused around a read cannot tell which side of the count that read was on. |
| The warden writes a mark into the pipe | It fails at a full pipe, and the shell that stands in for a warden cannot do it. |
| Only the host sends SIGTERM | Chosen. It stops reading first. |

The cost is that a command whose host is paused past its lease is killed without notice, as it is when its host crashes.

## Sensors in full

A failed reading goes to `errors`, and after five or six in a row the host withdraws. A line without its newline fails, so set `every` for a command that prints none.
A symbolic link may not lead out of the offered folders, except from a list of devices such as `/sys/bus/w1/devices` or `/dev/serial/by-id`.

To stop, a command gets SIGTERM and 5 s, or 2 s on a host that is cut off, and what it then prints is ignored. If its host crashes or stays paused, it is killed, and starts elsewhere about 6 s later.

A serial port may be opened in mid-line, so its first line is dropped if it begins within a second, and otherwise goes to `errors`. That costs a button its first press after each restart, move or edit, unless the device begins each line with a newline.
The first line of a reopened pipe also goes to `errors`, if a writer is already there and lines have ever come in parts.

Sensors on one host may share a port or pipe, and each gets every line, including those waiting in a pipe if it starts within 5 s of the first. Two hosts on one machine send lines that they may have torn to `errors`.
A pipe stays open while its sensor is stopped, which `losses` lists as a possible loss.
