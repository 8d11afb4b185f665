# An announced value was absent after its program was renamed

**How it showed.** After a deploy that changed the program's `name`, the new entity had no value until the variable next changed. The old entity stayed, and setting it did nothing.

**Cause.** The topics contain the name, but the announcement kept its connection, so the deploy owed it no present value. By the same cause, a change of `broker` did not edit it at all.

**Fix.** It [remembers its last value and its topics](../variables.md#announcing-a-variable), and the broker is part of its fingerprint.

**What is left.** The old entity stays if a deploy removes `announce` or its block, renames the block, or moves it to another broker. The parts that could withdraw it go in that same deploy, and a program is built from its text alone, so it cannot keep them.
The Body would have to remember retained topics, and a broker's login, past their program. `TestAnEntityGoesWithItsAnnounce` is marked to fail.

**What failed.** In `27909373`, a checked program listed each announcement's topics, and those that the next program lacked were deleted: by the Body's own broker, or by the host that had watched an outside one.
That withdrew removed and renamed entities at both. An independent tester (a model) found that it also deleted live data, which is worse than a stale entity, so it was undone.

| Case | What happened |
|---|---|
| One deploy replaces `announce` by an `mqtt_out` to the same topic. | The withdrawal came late, and deleted the new value. |
| An edit puts a second `announcement` block first in an `mqtt_out`'s `from`. | Only the first link's topics were counted, so the other was withdrawn. |
| The program is renamed behind a backlog. | The backlog retained the old topic again. |
| A second deploy follows at once, or the broker gives a login one connection. | Some entities stayed. |

The first and third have one cause: the withdrawal went beside the program's own messages, and not in line with them. A fix must put it in their order.

**Test.** `TestAnAnnouncedValueFollowsItsProgramToANewNameAndBroker`, which failed at the rename before.
