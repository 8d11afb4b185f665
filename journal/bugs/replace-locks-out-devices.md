# `coop replace` locked out every device

**Found by** an independent tester (a model), who played a household and its co-op.

**How it showed.** The server on which `mqtt user` had been run died, and the operator replaced it. The job said "done", the user was suspended, and no report said so.

**Cause.** `replace` ended what the old host had issued, as `remove` does for a host that may be stolen, and dropped the list of what had ended.

| Option | Why it lost or won |
|---|---|
| Only print the list | The operator reads it after the devices of hundreds of homes are locked out. |
| `--keep-tokens` as it was, by default | That gave the tokens to whoever asked, which is the operator's key. The household's later `token revoke operator` would then have locked its devices out. |
| **The new host asks for the removal, and takes the tokens** | It takes the old host's place in this too. `coop revoke` is the command for a theft. |

`--keep-tokens=false` ends them, and both jobs now name what has ended.

While tracing the second option we found that a kept backup key would have passed from a member to the operator's token, and ended with that. A key that a member has added now never passes on.

**Tests.** `TestAReplacedHostsDevicesOutlastItAndTheOperator` and `TestABackupKeyEndsOnlyWithTheTokenThatFirstAddedIt`.
