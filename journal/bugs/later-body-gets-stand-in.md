# A later Body kept its data on a shared host that had not offered `storage`

**Found by** the project's own reasoning, while fixing [its relative](token-offers-storage.md).

**How it showed.** A host joined a second Body with `--offer display`. That Body had fewer than three members with `storage`, and made the host a holder.

**Cause.** Only `--hold=false` declined to stand in, and that is for all of a host's Bodies.

**Fix.** The allowance notes that the host joined the Body when it had another. It then declines to hold unless its operator offers `storage`, which `join` does by default.
Going by a closed allowance alone would have taken a holder from the host's first Body whenever a second came, and from every Body at the upgrade.

**Cost.** Such a Body may have one holder where it had three, as `status` says. Memberships from before the fix are [ranked at the upgrade](upgraded-host-stands-in.md).

**Test.** `TestASharedHostStandsInOnlyForItsFirstBody`, which failed before.
