# A token made a shared host store a later Body

**Found by** an independent tester (a model), on guards and limits.

**How it showed.** A host had joined a second Body with `--offer display`. That Body's owner token posted `/v1/offer` with `storage`, and the host became a standby: its folder grew from 1 to 49 MiB.

**Cause.** Holders were chosen by the Body's own record of offers. The host's allowance was consulted only for placing components.

**Fix.** A member's hello says whether its operator withholds `storage`, the leader records that, and `Member.Stores` needs both. It is recorded before any token asks, so no copy can start in between.
Treating such a member as one that declines was simpler, but a token's offer would then have cost the Body a stand-in.

Standing in [takes the same consent](later-body-gets-stand-in.md).

**Cost.** One more record for each member without `storage` in a later Body. A host that held only by a token's offer hands its copy over.

**Test.** `TestOnlyTheOperatorMakesAHostStoreALaterBody`, which failed before.
