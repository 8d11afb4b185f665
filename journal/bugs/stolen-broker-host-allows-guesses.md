# A stolen host that served MQTT allowed quick guesses at passwords

**Found by** a review of the journal (by a model).

**How it showed.** Such a host's folder had its key, which opened a hash of each device's password. That hash has only 128 rounds of PBKDF2. Backups and other hosts have only Argon2id.

**Cause.** After a failover, one board must [check a thousand passwords in a second](../broker-passwords.md), with nothing but its own disk.
The slow hash has a price too: until a user has a quick one, a stranger's wrong guesses [take a part of one core](../broker-access.md).

**The fix** was first tried in commit `ff2c171c`. A host made the key to its seals at each start, and kept it only in memory. The other hosts already seal again for a new key, so that needed no other change, and a stolen disk opened nothing.
But after a power cut, or any restart of a lone host, nobody has a quick hash. One host with 150 users was killed and started twice, on three busy cores. All were back in 0.37 and 0.45 s before, and in 9.1 and 10.5 s with the change.
It was undone for that cost, and has been restored, since a wait is better than a way in. A failover is as quick as before.
A host also deletes the seals that no member's present key opens, which removes those of earlier releases. Their bytes can remain in old backups, and on a disk until it overwrites them.

For a lone host, no design can have both: its start after a power cut and its start at the thief's are the same run, and whatever checks a device quickly in one checks a guess as quickly in the other.
Among three holders, each could keep only a share of the key, since the broker needs a majority anyway. That has not been built. It needs new shares at each change of holders, and does not help against a thief who has the host running before it is removed.

**Tests.** A test that derived the key from the host's own, as a thief would, failed before, and went with that function. `TestAHostsFolderOpensNoQuickHash` and `TestARestartedHostGetsItsQuickHashesFromAnother` restart real hosts.
