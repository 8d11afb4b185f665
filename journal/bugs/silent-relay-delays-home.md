# A relay that hangs delays a direct connection by 10 s

**Found by** an independent tester (a model), on co-ops and shared hosts. It is still open.

**How it shows.** Of three holders on one network, only the server listened. It was restarted while the relay was paused, and the Body refused values for 9.7 s after it was back. With the relay dead instead, that took 0.1 s.

**Cause.** A round of dials ends only when every address has answered or timed out (`Transport.dialAll`). The server's own address refuses at once, and is not tried again during the 10 s that the relay's handshake may take.

**No fix has been tried.** Each address could be retried on its own schedule.

**Test.** `TestARelayThatHangsDelaysNoDirectSession` is marked to fail.
