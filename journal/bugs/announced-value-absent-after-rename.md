# An announced value was absent after its program was renamed

**How it showed.** After a deploy that changed the program's `name`, the new entity had no value until the variable next changed. The old entity stayed, and setting it did nothing.

**Cause.** The topics contain the name, but the announcement kept its connection, so the deploy owed it no present value. By the same cause, a change of `broker` did not edit it at all.

**Fix.** It [remembers its last value and its topics](../variables.md#announcing-a-variable), and the broker is part of its fingerprint.

**Entities that outlived their block.** The old entity still stayed if a deploy removed `announce` or its block, or renamed the block. The parts that could withdraw it go in that same deploy.
From version 5, a checked program lists each announcement's topics, and those that the next program lacks are withdrawn. So a block that takes another's name keeps the entity.

- The Body's own broker keeps the list with the output's session, and withdraws in the step that follows the deploy. No fault can skip that.
- For an outside broker, the host that ran `NAME.broker` does it, once it has built the new program. It tries once, and logs a failure.

| Option, all argued | Why not |
|---|---|
| Keep the old parts until they have withdrawn | A broker that has been retired would make `health` fail for good. |
| Keep the topics and the login in the log, as for [shared subscriptions](mqtt-orphan-takes-its-share.md) | Announcements would crowd those out of their 256 places, and a withdrawal that is made late could erase a new entity. |
| Withdraw at the old broker after a move | Two addresses can lead to one broker, where that would erase the live entity. |

**What is left.** At an outside broker, the old entity stays after a move to another, or if that broker or the host is away at the deploy. `TestAnEntityLeavesTheBrokerThatItsBlockHasLeft` is marked to fail.

**Tests.** `TestAnAnnouncedValueFollowsItsProgramToANewNameAndBroker` and `TestAnEntityGoesWithItsAnnounce`, which failed before.
