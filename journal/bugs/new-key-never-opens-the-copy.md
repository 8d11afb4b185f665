# A new backup key did not open the copy while the holder lacked room for a base

**Found by** an independent tester (a model), on real hosts.

**How it showed.** An owner who had mislaid the backup key set a new one, while the co-op had no room for a second base. A minute later only both keys together opened the copy, and all reports were healthy.

**Cause.** Entries took the new key at once, but only a new base ended the need for the old.

**Options.** A trouble would have told the owner, who could do nothing about another's disk. So the keys are wrapped again, which takes no room.

**Fix.** From version 7, while the holder's base is for other readers, the leader asks for its envelopes, eight at a time. It opens each, and returns it wrapped for the present members and backup keys. The base follows as before.

**Cost.** The leader cannot tell which envelopes are still in use. So a holder that has hoarded old data can have its keys wrapped too, and whoever has a present backup key could then read that data with the holder's help. Any member of that time already could.

**Test.** `TestANewReaderOpensACopyThatGetsNoBase` fails without the exchange.

**Two gaps.** Another tester found that the exchange never began for a copy that had been paused since before the last election, nor for a moved disk during its refill. `status` named the new key, and only the old one restored.
The leader learns whom the base is for from answers to appends, and a paused copy got none. It now gets an empty one. A disk that starts over said that it had no base, and forgot its keys; it now keeps those, and they are wrapped again too.
All three cases of `TestANewReaderOpensACopyThatGetsNoEntries` fail without that.
