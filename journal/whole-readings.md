# Whole readings, and commands that end with their host

**A line counts only if both its ends were seen. A failed reading is data, and only a run of them moves a sensor. One shell for
each host process kills the groups of its commands when the host dies.**

## Half a line

`bufio.Scanner` yields what is left at any end, so `21` of `218` was saved at SIGTERM, and `8` at the next start. Both are plausible
temperatures, so nothing downstream can tell.

| The start of a stream | Why, or why not |
|---|---|
| Always drop the first line | A card reader or a button would lose its first real event after every restart. |
| Flush the port | The rest of the line in flight still arrives. |
| **Drop it unless the first second is quiet** | Chosen, for terminals. A device that stops for a second in mid-line defeats it. |
| The same for named pipes | A writer that waits in `open` sends a whole line at the very moment that the sensor opens. |

A host that is paused during that second misses its read deadline without looking, so a timeout is followed by one read that cannot wait.

A device has [one reader](bugs/two-sensors-one-port.md) in a process, whatever the number of sensors, and a pipe [outlives their runs](bugs/pipe-writer-killed.md).

`cfmakeraw` would be one call, but it sets 8N1, and many meters send 7E1. It also changes what a `file` on the same port sends.
Only the input and local modes are changed, and they are not put back, because the port would echo until it is next opened.

## A flaky sensor

A command that failed every fourth run gave 18 readings a minute of 45, with 11 plans. Counting five failures in the sensor was
not enough, for two reasons found by reading the caller:

- A failure after a run of 10 s is a hiccup, and is retried in place. Five failures at `every = "5s"`, or one timeout, are such a run, so
  a dead sensor would never be refused. A run with no good reading now ends with `component.Failed`, which is no hiccup.
- Each new run would get five more tries, and a dead sensor would look placed most of the time. The count outlives the run.

The cause travels in the existing message, marked by `oversize: false` (at first by `true`, which misled in the error stream). A new field would change the type of the inbox, and every
stored program with a device would be refused on loading.

The same command on one host process now gives 46 readings in about a minute, with no new plan.

Withdrawing ends the tenure, and with it whatever is unsaved. So a source of any kind now withdraws only after its readings are decided.

## A command after a crash

| Option | Why not |
|---|---|
| `Pdeathsig` alone | Kills only the first process, and only on Linux. With it alone, a background child outlived the host in `TestACommandAndItsChildrenDieWithTheirHost`. |
| A cgroup or a PID namespace | Needs rights that a phone, a Mac or a plain user lacks. |
| A guard process that leads each command's group | A second fork for every action, and `timeout` or `setsid` leaves its group. |
| The host's own binary as the guard | A Go runtime for each host, and an embedding program would need a hook in `main`. |
| **One `sh` that reads the list of live commands from a pipe** | Chosen, with `Pdeathsig` for the instant before it has heard. It finds [children in other groups](bugs/command-outlives-timeout.md) through `/proc`. Two writes for each command. |

A child that a command leaves behind after exiting is its own affair, as before. A host that is paused, not dead, cannot enforce a
timeout until it wakes; that is the late action which tokens and epochs are for.
