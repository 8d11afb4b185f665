# A stolen host that served MQTT allows quick guesses at passwords

**Found by** a review of the journal (by a model). It is still open.

**How it shows.** Such a host's folder has its key, which opens a hash of each device's password. That hash has only 128 rounds of PBKDF2. Backups and other hosts have only Argon2id.

**Cause.** After a failover, one board must [check a thousand passwords in a second](../broker-passwords.md), with nothing but its own disk.
The slow hash has a price too: until a user has a quick one, a stranger's wrong guesses [take a part of one core](../broker-access.md).

**No fix has been tried** beyond sealing the quick hashes for those hosts alone. An owner could be allowed to do without them, at 28 ms for each device that returns after a failover.

**Test.** `TestAHostsFolderAllowsNoQuickGuessAtAPassword` is marked to fail.
