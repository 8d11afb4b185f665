# A delivery that the broker has decided outlives its expiry (open)

**Found by** an independent tester (a model), in the first [record check](../audit.md#screens-relays-and-expiry) that judged `expiry` by when a message arrives.

**How it showed.** A value for an `mqtt_out` with `expiry = "2s"` was saved just before two of three hosts were killed. A subscriber that stayed connected to the third got it 11.7 s later. Nothing was reported.
A script on three real hosts then showed it at the first try in each of these ways, both for an `mqtt_out` and for MQTT 5's own expiry of 2 s:

| Just before a button is pressed | The lock hears it after |
|---|---|
| Both followers stop, for 20 s | 20.1 s, as at `3b4e5495` |
| The lock's host is cut off from the others for 4 s | 4.1 s |
| The lock's host is paused for 4 s | 4.0 s |

**Cause.** The leader judges the age in the step that orders the delivery. That order then waits until the step is saved and the subscriber's host has it, and nobody judges it again. The order has the lifetime that was left, but not the time from which that counts.

**Why no checker saw it.** [The simulator's](broker-outage-keeps-old-command.md#a-checker-in-the-simulator) compares the lifetime that a message shows with its true age, allows 5 s, and leaves out outages of all hosts. The tests of `expiry` have the message wait before that step, or in the queue of a session that is away.

**Test.** `TestADeliveryThatWaitsForItsCommitOrItsHostExpires` is marked to fail.
