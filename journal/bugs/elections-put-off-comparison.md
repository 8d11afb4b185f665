# Holders never compare their contents while the lead changes every minute

**Found by** an independent tester (a model), on disks and upgrades. This bug is open.

**How it showed.** One holder's state was altered under a valid checksum. The Body was busy for 150 s, with a restart of its leader every 45 s, and nothing noticed. Without the restarts, the holder was [overruled](holders-differ-unnoticed.md) in about a minute.

**Cause.** `Leader.Open` counts the minute until the next audit from the election.

**Why it is open.** No fix has been tried. Auditing at each election would add a read of 8 MiB to every failover. It would be better for each member to remember when it last saw an audit, and to count from there when it leads.

**Test.** `TestHoldersCompareTheirContentsThoughTheLeadKeepsChanging` is marked to fail.
