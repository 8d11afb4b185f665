# A screen lacks the time of a ring

**Open. Found by** an independent tester (a model), in Chromium.

**How it shows.** A screen that opens after a ring has been taken shows it as "Shown earlier", with no time. A ring that came while the display had neither a host nor a paired screen shows the time of pairing.

**Cause.** The Body keeps an output's last value without its time. A waiting value has the time at which the display took it, and a display's outbox does not in general keep origins, which have the time of entry.

**A fix** has not been tried. It would store both times, under a new version. A trace often has them, but is not kept for every value.

**Test.** `TestKnownFaultsOfThePage`, marked.
