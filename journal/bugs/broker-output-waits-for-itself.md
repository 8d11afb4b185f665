# An output waited for an input that its own backlog had blocked

**Found by** an independent tester (a model), on MQTT. It came with [the fix that made outputs wait in a full Body](broker-drops-on-a-full-disk.md), and was never released.

**How it showed.** A program read `home/#` and published to `home/lamp/set`. A backlog filled the Body while a host was away, and moved to the output when that returned.
There it stayed, with every host up: one of 1,085 readings got its answer.

**Cause.** A full Body blocks the inputs that feed its largest backlog. The output waited for room in every subscriber, and that blocked input was one of them.

**Fix.** A value that goes from an outbox to an inbox only moves within the Body, so it needs no room. The output waits only if the Body has meanwhile grown by half of its limit.

| Option | Why not |
|---|---|
| Dropping the input's copy, as the release does | It loses a saved value. |
| Sparing only the inputs that are upstream of the output | Two branches that answer each other's topics would still wait for each other. |
| Bounding only the copies for further inputs, as commit e00f7f4c did | A loop of one input and two outputs doubles without any such copy. It stored 121 MiB after eight seconds, with a limit of 8 MiB. |

**Cost.** An input that has no host can now gather an output's backlog. Past the bound, an output still waits, which is reported, and the owner may have to mend the program or raise the `limit`. Each new leader measures the growth afresh.

**Tests.** `TestAFullBodyDrainsThoughItsInputReadsItsOutputsTopic`, which failed before, and `TestALoopThatDoublesItsMessagesThroughTheBrokerStops`.
