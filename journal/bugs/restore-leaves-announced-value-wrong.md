# After a restore, Home Assistant showed the old Body's value

**Found by** an independent tester (a model), on discovery.

**How it showed.** After `recover` and `release`, the Body had `armed = false`, while an outside broker went on retaining `true`. Nothing was reported.

**Cause.** The announcement's restored state said that its value was published, but the broker had not gone back in time with it.

**Fix.** The value is [announced again at each connection](broker-restart-erases-announcement.md), which has the costs. No source runs in a held Body, so the first connection follows the release.

**Test.** `TestARecoveredBodyAnnouncesItsOwnValue` failed before.
