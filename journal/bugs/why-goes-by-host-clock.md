# `why` judged a gate by the host's clock

**Found by** a review of the design (by a model), and then shown on three real hosts.

**How it showed.** One host's calendar was 12 hours behind the others. A gate on `now` passed values, and `why`, asked at that host, said that it was shut.

**Cause.** The report evaluated the gate's `when`, and judged whether a `delay` was overdue, at `time.Now()`. Components run by the Body's time.

**Fix.** The report reads the member's copy of the Body's time, and gives it as `time`. `show` and `why` count "in 5m" from that too, since the client's calendar may be as wrong as the host's.

**Test.** `TestWhyGoesByTheBodysClock`, which failed before.
