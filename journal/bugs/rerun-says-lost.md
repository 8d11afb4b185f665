# A rerun called saved lines lost

**Found by** an independent tester (a model), on the clients.

**How it showed.** `31 32 #a #b 33 34` was sent under a name. With the two refused lines deleted, a rerun gave `saved saved lost lost`, though 33 and 34 were saved and `lost` is safe to send again.

**Cause.** A skipped number adds nothing to the sender's sum, so a sum that is kept at such a number matches whatever line is there now.

**Fix.** A good line at a skipped number is held until a later sum covers a saved value after it. Otherwise it is `unknown`.

**Cost.** A truly lost line at the end of a shortened rerun is now `unknown`.

**Test.** `TestALineAtASkippedNumberIsLostOnlyIfALaterSumVouchesForIt`, which failed before.
