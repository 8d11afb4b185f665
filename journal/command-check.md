# Checking an expiry from outside

**Problem.** Ten paths had let an old command act, and each fix had a test of its own path. No check had a real library at both ends, or a link that fails beneath TCP.

**Decision.** `bodylab chaos --commands` adds four phones and eight locks, half of them Paho's and half MQTT.js's, with clean and lasting sessions. [The package](../internal/lab/commands/judge.go) lists its rules and excuses.
Each client reaches the hosts through a relay whose socket stands for its machine. A dead link is a filter in the kernel, so it drops acknowledgements and resets too, and needs no root. The relay looks at that socket every 20 ms, and so knows when the machine did not yet have a command.

| Option | Why not |
|---|---|
| Judge when the library hands a command over | A slow reader is late by its own doing, and MQTT.js holds one at QoS 2 until its release. |
| Count a repeat from the time in its payload | This was built first. It blames the broker for a wait inside the library, before any sending. |
| Make dead links faults of an episode | That would change what every earlier seed plays. Links fail by themselves instead, beside whatever else happens. |
| Let any report that names the lock account for a command | It would have hidden all four ways in which [commands vanished](bugs/commands-vanish-unreported.md). Only QoS 0 has that excuse. |

**What it found.** [Repeats in turn](bugs/repeats-in-turn-pass-for-new.md), commands that vanished, and [a `delay` that forgot a lateness](bugs/expiry-up-to-a-second-late.md#waits-that-forgot).

**Wrong guess.** Its first form took a command for delivered once the lock's machine had the PUBLISH, and `46f00b88` passed seeds 101 to 120 so. An independent tester (a model) showed that this excused [a late release](bugs/release-carries-out-expired-command.md). It now counts from the release.

**Runs.** Each has three hosts and 45 s of faults: `--hosts 3 --shape merges --size 5 --rate 50 --duration 45s --faults kill,pause,term,second-loss,kill-majority,kill-all,power-cut-all,isolate,split,stalled-disk,deploy`. CI plays one seed for 15 s.

| Build | Check | Seeds | Late copies | Vanished |
|---|---|---|---|---|
| `78350ae1` | First form | 101 to 103 | 354, 411, 663 | 1,909, 1,936, 1,319 |
| `46f00b88` | Final | 101, 102 | 21, 51 | 1, 18 |
| The commit "Send a command at QoS 2 without a release…", just before its last rebase | Final | 201 to 220 | None | None |

Those 20 had 8,140 acknowledged commands. Of their copies, 27,624 acted, 36,458 were quoted in a report, and 572 at QoS 0 had only a report that named the lock. A wait before the first arrival excused 7,012, and a paused host none.

**What it does not show.** While faults last, it accepts any drop that is quoted, and only at the end does it require that fresh commands act. At QoS 0, any later report of a break accounts for a loss. It allows 250 ms for a packet on its way.

**Cost of these fixes.** `bodylab house` ran alternately on `5a557bf3` and on that last build, which has other changes too, on four cores of a busy machine. An event took 185, 184 and 177 µs before, and 174, 179 and 186 after. The median latency went from 5.2, 5.7 and 4.5 ms to 5.6, 4.7 and 4.9.
