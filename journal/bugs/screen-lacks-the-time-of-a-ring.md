# A screen lacked the time of a ring

**Found by** an independent tester (a model), in Chromium.

**How it showed.** A screen that opened after a ring had been taken showed it as "Shown earlier", with no time. A ring that came while the display had neither a host nor a paired screen showed the time of pairing. A later tester found that a tablet which stays open over midnight gave yesterday's times without a date.

**Cause.** The Body keeps an output's last value without its time, and a waiting value has the time at which the display took it. The page worded a time once, as it drew it.

**Fix.** When a display comes to a screen, the host asks once for its traces, which have each value's own time. That costs one trip to the leader for each display, and at most a second in all. The page words its times again when the date changes.

We did not store the two times, which would have cost every value of every display. So a value that came in a flood, which has no trace, still has no time or that of its display.

**Tests.** `TestARingThatWasShownEarlierHasItsTime` and `TestARingFromBeforeAnyScreenWasPairedHasItsOwnTime` failed before, as did `TestATimeGetsItsDateAtMidnight`.
