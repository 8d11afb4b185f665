# An input came back seconds after its broker, and overstated the loss

**Found by** an independent tester (a model), who killed a broker together with its host.

**How it showed.** Returning devices overflowed the broker's queue before the input was back. Each crash also reported some 65,000 dropped messages, even when none was lost.

**Cause.** The pauses between probes doubled up to 10 s. And a step back in 16-bit numbers was also worded as a gap of nearly a whole lap.

**Fix.** A probe can set its next pause. An input's is 250 ms while it cannot connect, or 1 s if a name server or proxy is involved. A refused login still backs off.
A leap at the very start of a connection is reported as a crash, with no count. A full queue shows its gap only after the messages that it kept.

With the broker down for 4.2 s and then 500 messages a second, three runs each:

| | Back after | Lost of 3,000 |
|---|---|---|
| Before | 3.5 s | 756 to 758 |
| Now | 0.02 to 0.03 s; by design up to 0.25 s | 0 |

**Not chosen.** Short pauses for every kind, which would hammer distant web servers. `mqtt_out` keeps the long ones too: [its devices need the time](mqtt-out-unheard.md).

**Cost.** Four failed connections a second, for each input and host, while the broker is away.

**Tests.** `TestACrashOfTheBrokerIsReportedWithoutACount`, which failed before, `TestAnInputLooksOftenForABrokerThatIsAway` and `TestAProbeCanKeepItsPausesShort`.
