# `remove` went down to one holder without `--shrink`

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A board joined with `--hold=false`, and a lost holder was removed before the board first ran. `remove` succeeded, and left one holder.

**Cause.** A join did not say that the host declines, so the guard counted the board. The leader then shrank the set whenever fewer than three members could hold, taking it that the owner had agreed.

**Fix.** The join carries the refusal, so `remove` asks for `--shrink`. And the leader no longer infers consent: while a holder is retiring without it, the set stays at three, whatever the other members have done since.

**Cost.** If the member that was to take over declines or leaves, `remove` waits until another joins or it is run again with `--shrink`.

**Test.** The story `heir-declines` failed 20 of 20 seeds before, and none of 200 after. `TestAJoinerThatDeclinesDoesNotCountForARemoval` covers the join.
