# A confined command could not read a temperature

**Found by** an independent tester (a model), who ran ordinary household scripts as confined commands.

**How it showed.** Anything under `/sys/class` gave "Permission denied", and so did `/dev/shm` and netlink. A job that a command left behind had no `TMPDIR`. The manual mentioned none of it.

**Cause.** Of `/sys`, only the processor's folder was granted.

| Option | Verdict |
|---|---|
| Grant `/sys/class` | Its entries are links into `/sys/devices`, and Landlock judges where a link leads. |
| Grant all of `/sys` | Every Body could read a GPIO pin or a 1-Wire key that the operator has offered to one. |
| **Grant each entry of `thermal`, `hwmon`, `power_supply` and `net`** | Chosen. They describe the machine, as `/proc` does. |

**Cost.** Four folders are listed at each start, so a running command cannot read a device that appears later. An attached thermometer that the kernel lists in `hwmon` can be read by every Body that may run a command.

**What stays withheld.** `/dev/shm` and netlink lead to the user's other processes. The temporary folder still goes with its command, since a job may outlive the host that would have to delete it.
[The manual](../../docs/access.md#confined-commands) now says so.

**Test.** `TestAConfinedCommandReadsTheMachinesGaugesAndNoOtherDevice`, which failed before. It has run only on a virtual machine, where it reads a network counter and no real thermometer.
