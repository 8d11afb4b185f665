# An idle example watcher leaves a sound member

It cost time, and no value.

**Found by** an independent tester (a model), with the example clients in Python and JavaScript on five real hosts.

**How it shows.** Two members were paused, and an output was quiet for 12 s. Its next value reached the watchers 18 s late, though their own member never failed.

**Cause.** `/v1/watch` sends nothing in JSON lines while an output is idle. Both clients take 10 quiet seconds for a failure, go on to the next member, and wait 10 s at each that sleeps.

**Fix.** A client that sends `Bodyline-Pulse: true` gets an empty line every 3 s, and both examples now ask. A member without a majority already ends the stream.

| Option | Why not |
|---|---|
| Empty lines for all | Present clients take every line for a delivery. |
| A parameter | Earlier hosts refuse one that they do not know, so a new client would fail during an upgrade. They ignore a header. |
| Come back to the same member after a silence | A paused member would then cost 20 s. |

**Test.** `TestAnIdleExampleWatcherStaysWithItsSoundMember` was marked to fail for both clients. It lists a silent socket as a second member, which the watcher must not call.
