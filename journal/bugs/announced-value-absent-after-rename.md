# An announced value was absent after its program was renamed

**How it showed.** After a deploy that changed the program's `name`, the new entity had no value until the variable next changed. The old entity stayed, and setting it did nothing.

**Cause.** The topics contain the name, but the announcement kept its connection, so the deploy owed it no present value. By the same cause, a change of `broker` did not edit it at all.

**Fix.** It [remembers its last value and its topics](../variables.md#announcing-a-variable), and the broker is part of its fingerprint.

**What is left.** The old entity stays if a deploy removes `announce` or its block, renames the block, or moves it to another broker. The parts that could withdraw it go in that same deploy, and a program is built from its text alone, so it cannot keep them.
The Body would have to remember retained topics, and a broker's login, past their program. That has not been built. `TestAnEntityGoesWithItsAnnounce` is marked to fail.

**Test.** `TestAnAnnouncedValueFollowsItsProgramToANewNameAndBroker`, which failed at the rename before.
