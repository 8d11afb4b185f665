# A release at QoS 2 carries out an expired command

**Found by** an independent tester (a model), with Paho and `mosquitto_sub`.

**How it showed.** A lock that subscribed at QoS 2 acted on an UNLOCK with an expiry of 2 s after 8 to 15 s, unreported. A dead link was enough, and so was an outage of the majority.

**Cause.** These clients keep such a message until its PUBREL. The broker judged and recalled only the PUBLISH, and sent the PUBREL however late.
[`chaos --commands`](../command-check.md) had excused that, since the lock's machine had the PUBLISH in time. It now counts a command at QoS 2 from its release.

**Fix.** From version 7, a command at QoS 2 is sent at QoS 1, and never again. If its connection ends before the client confirms it, it is reported as in doubt. So it acts at most once, as an effect does.

| Option | Why not, on paper |
|---|---|
| Withhold the release once it has expired | The client keeps the message and its identifier for good, and each takes a place in its window. |
| Send it at QoS 1, and repeat it | It could act twice, which QoS 2 forbids. |

**Cost.** A fresh command at QoS 2 that meets a broken connection is in doubt, where it was sent again. One at QoS 1 still is.

**Tests.** `TestACommandAtQoS2NeedsNoReleaseAndNeverComesTwice`. `TestACommandThatExpiresAsItIsSentAgainFreesItsIdentifier` now runs at version 6.
