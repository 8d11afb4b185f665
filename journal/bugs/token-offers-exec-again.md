# A token offered `exec` again after another member had dropped it

**Found by** an independent tester (a model), on guards and limits.

**How it showed.** After `offer --member h1 --drop exec` elsewhere, an owner token posted `/v1/offer` with `exec` for h1, and its command ran.

**Cause.** Only the command line refused that. The host's allowance still had its operator's consent, which a drop from elsewhere cannot reach.

**Fix.** The API adds `exec` to a member's offers only for that member's own key, and the command's check is gone. It judges the present offers, and the leader refuses the command if they have changed since.

**Cost.** Such a request gets 403, where it used to get 200 and mostly did nothing.

**Test.** `TestATokenCannotOfferExecAgainAfterAnotherMemberDroppedIt`, which failed before.
