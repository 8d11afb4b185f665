# A holder on a full disk restarted its member again and again

**Found by** an independent tester (a model), on the operator's tools, as a lead.

**How it showed.** On a disk with no room at all, a member stopped and started every few seconds, and each time the Body made plans. A `backup now` there took over three minutes.

**Cause.** The holder was behind, and needed a copy of the state. A replica [takes the first MiB of a copy](catch-up-fills-disk.md) however full its disk is, since a small state may be what frees the room.
But the store refuses a write of over 64 KiB that cannot fit, and any failed write ends the member. The next one had forgotten that, and accepted the same offer.
The tester's log has that refusal, and a test with such a holder gave the same messages. A first guess, that a checkpoint's metadata was left out of its measure, did not show with 1,200 components.

**Fix.** The replica declines a chunk that the store would refuse, as it does any copy that does not fit. A backup on a replica that stays behind for lack of room fails at once, so that another holder takes it.

**What is left.** In another of the tester's runs, a Body had not recovered 60 s after room returned. It did not repeat in 15 more, and its logs show no cause.

**Cost.** None.

**Test.** `TestAFullDiskDeclinesACopyWithoutARestart` fails without the fix.
