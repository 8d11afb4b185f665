# After an upgrade, a shared host stood in for a later Body without consent

**Found by** an independent tester (a model), on real hosts, while trying [the earlier fix](later-body-gets-stand-in.md).

**How it showed.** Under an older version, a host joined a second Body with `--offer display`. After the upgrade a third member joined, and the host became a holder.

**Cause.** Only a join noted that a Body came later. Older versions recorded no order.

**Fix.** The host ranks such allowances once. The first Body is the one whose folder of resources was made first. If the file system keeps no time of birth, or the two oldest
are within a second, as after a copy, or a Body was recovered here, it is [none](upgrade-ranks-wrong-body-first.md). The host declines to hold the others that it joined, unless it offers `storage`, or [none is known to be its own](upgrade-takes-stand-ins.md).

Where it already has a replica, it goes on standing in for as long as the Body lacks three members with `storage`.

| Option | Why it lost |
|---|---|
| Declining at once | A Body with fewer than three willing members goes down to one holder, at the upgrade |
| Taking every Body of a shared host for a later one | The operator's own Body loses a stand-in, and its scripts are confined |

**Cost.** Such a copy stays for as long as the Body lacks three members with `storage`; `--hold=false` or leaving the Body ends it.
The order is inferred, so a calendar that was far wrong at a join can mislead it.

**Test.** `TestAfterAnUpgradeAHostStandsInOnlyForTheBodyThatItJoinedFirst` and `TestAnUpgradedHostKeepsALaterBodysCopyUntilItIsRelieved`, which fail without the ranking.
