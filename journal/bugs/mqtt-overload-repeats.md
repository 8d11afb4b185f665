# A kill during an overflow delivered saved messages again

**Found by** an independent tester (a model), on MQTT.

**How it showed.** Runs of messages came twice, in pairs that were exactly 8,192 apart.

**Cause.** Fingerprints were kept by packet number modulo 8,192. Drops use up numbers, so the unacknowledged could span more, and overwrite each other.

**Fix.** They are kept by the whole number, with a count of arrivals, and match only within the last 8,192.

**What failed.** The whole number alone is wrong. A meter that always sends `1` matches its own message of one lap before, and a true one would be dropped.

**Cost.** Up to 65,535 keys of state, and one more write for each message.

**Test.** `TestRepeatsAreKnownAcrossGapsAndTwinsOfALapAgoAreNew`, which failed before.
