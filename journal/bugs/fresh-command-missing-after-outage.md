# A fresh command expired just after an outage

**How it showed.** `TestACommandsWaitBehindOtherClientsCountsTowardsItsExpiry` failed at 8bb8a3ab, always under the race detector and at times without it. Once the Body was whole again, a phone published "ring". The broker dropped it, and reported a wait of 6.25 s. The last release delivered it.

**Cause.** The phone's reader was still waiting for credit. What it then found in its socket might have come at any time since it stopped, and [so counted as old](broker-outage-keeps-old-command.md#a-doubtful-age-counts-as-old).

**Fix.** While a reader waits for credit, its host asks the kernel twice a second how many bytes have arrived, and so knows for each later byte a moment at which it had not. The reader then stops at each such mark, and counts only the wait since.
It makes one more mark before a CONNACK that was long in coming, so that a client's answer to it is never dated by its CONNECT.

Marks had lost before, because a command behind a large picture waits in the *client's* kernel and would look new. That needs a closed window. So no mark is made behind over 16 KiB of unread input, which is a quarter of the smallest default receive buffer of Linux and macOS.

| Option | Why not, on paper |
|---|---|
| Noting only when the socket was last empty | One ping or reading in the outage would make every later command old again. |
| Reading on, into a buffer with dates | It needs the same bound, and the memory besides. |

**Cost.** A connection that has waited over a second for credit costs two system calls a second. A command that comes behind over 16 KiB of its own client's unread packets still counts from the last mark.

**Tests.** `TestAFreshCommandBehindAnOldOneThatLiesUnreadIsCarriedOut` failed before. `TestNothingBehindAFullWindowIsTakenForNew` guards the other side.
For a while the first test on this page had its phone wait for an acknowledgement, to avoid the bug. It has its earlier form again, and passed four runs of four under the detector.
