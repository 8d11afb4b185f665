# Holders never compared their contents while the lead changed every minute

**Found by** an independent tester (a model), on disks and upgrades.

**How it showed.** One holder's state was altered under a valid checksum. The Body was busy for 150 s, with a restart of its leader every 45 s, and nothing noticed. Without the restarts, the holder was [overruled](holders-differ-unnoticed.md) in about a minute.

**Cause.** `Leader.Open` counted the minute until the next audit from the election.

**Fix.** A term's first audit comes after 10 s, when the recovery is over. Auditing at the election itself would add a read of 8 MiB to every failover.
Having each member remember the last audit would not help a leader that is itself restarted, and storing that would add a field for no more gain.

**Cost.** One more audit for each election in a busy Body. A leader that has seen no audit since it started begins again at the start of the state.

**Test.** `TestHoldersCompareTheirContentsThoughTheLeadKeepsChanging`, which failed before.
