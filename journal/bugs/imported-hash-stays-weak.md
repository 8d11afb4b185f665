# An imported weak hash stayed on disk until its first use

**Found by** a review of the manual (by a model), which said that disks and backups have only Argon2id.

**How it showed.** After `mqtt import`, a backup had the file's SHA-512 or PBKDF2 hash of each user who had yet to connect. Whoever stole it could guess at full speed.

**Cause.** A hash was replaced only once its password was known. [Wrapping had been rejected](../broker-passwords.md#options), because the user's stamp is a digest of the imported line, and so would be a quick hash beside the salt.

**Fix.** The hash's sum is replaced by an Argon2id hash of that sum, under the same salt, and the stamp is a digest of the result. One line always gives the same result, so importing a file again still closes no connection.
The host wraps whatever reaches it bare, up to the 100 hashes that one request may cost. The command wraps beforehand, outside its timeout, so that a file of 2,000 users is still saved whole or not at all.
Hosts of version 6 cannot check a wrapped hash, so until version 7 an import is refused, with the reason.

| Option | Why it lost, on paper |
|---|---|
| Wrapping in the background | The weak hash would be in the log meanwhile, and in any backup of that time. |
| Wrapping only at the host | A large file would outlast the request, above all on a small board. |
| A random salt for the wrapping | Each import would give a new stamp, and so close the user's connections. |

**Cost.** An import takes one Argon2id hash for each user, and so does that user's first connection. One import of 700 users took 35 s on a busy machine. A user that an earlier release imported has the old stamp, so importing it again closes its connections once.

**What is left.** What an earlier release has stored stays until its user connects or is imported again, and in the backups from before that.

**Test.** `TestAnImportedHashAllowsNoQuickGuessesBeforeItsFirstUse` failed before, through the command and through the API.
