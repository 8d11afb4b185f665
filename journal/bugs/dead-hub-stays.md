# A dead member that had the last address could not be removed

**Found by** an independent tester (a model), on the latest fixes.

**How it showed.** `remove` said that the two other members could not reach each other without it, although it was dead.

**Cause.** [The check for a hub](remove-strands-the-body.md) was in two places. The API's knew who ran, and the leader's, which saw two removals at once, knew only addresses.

**Fix.** The leader alone checks, by the links that `status` shows. It refuses only a member that runs, and only if most of the others meet with it and not without it, counting sleepers or not.

**What failed.** Judging sleepers by sessions too. In seed 8811, three members that had joined but hardly started made an ordinary member a hub. `TestMembersThatHaveYetToStartMakeNobodyAHub` failed with that.

**What lost.** Letting a running hub go with `--shrink`, in case it is stolen. The Body would stop, and the remedy is the same before as after: another member needs an address. The refusal now says so.

**Cost.** The simulator's owner had not met the API's check, and now asks again while a hub's heir has yet to run. In a run with no fault and no member that only dials out, that refusal still fails the run.

**A stolen hub.** That refusal left a stolen hub its rights until another member listened, which the owner may be unable to arrange. `remove --strand` now goes ahead. It has a flag of its own because only the owner knows whether a stopped Body is the lesser harm, and the refusal names it.
The hub loses its rights with the first record, and carries the handover. The Body then stops until the others meet, which can take `--listen` on one and `locate` on another. The flag needs version 5. A hub that its thief has switched off needs no flag, but then the others have no majority either.
`TestAStolenHubLosesItsRightsWhileNoOtherMemberListens` failed before. It now gives the flag, and goes on to bring the Body back with its saved value.

**Test.** `TestADeadMemberIsRemovedThoughItHadTheLastAddress` failed before. `TestOnlyTheLastRunningHubIsKept` fails if the leader does not check, or overlooks a removal that is not yet saved.
