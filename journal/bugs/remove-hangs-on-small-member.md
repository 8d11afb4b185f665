# `remove` never ended if the only other member was too small

**Found by** an independent tester (a model), on the fixes.

**How it showed.** It timed out, the holder stayed retiring, and nothing named a remedy.

**Cause.** The log knows who may hold, but only the leader knows [who lacks the room](standin-ignores-room.md).

**Fix.** `remove` fails as soon as the leader says so, and names both remedies. The holder leaves once there is room.

**Cost.** None.

**Test.** The last step of `TestAMemberWithoutRoomForTheBodyIsNotAskedToHold`, which failed before.
