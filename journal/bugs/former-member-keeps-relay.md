# A removed member kept its home's admission to the relay

**Found by** a review of this journal (by a model).

**How it showed.** After `remove`, the former member opened a line at the relay with the secret that it had, and was welcomed as a host of that home. It could so use up the home's share.

**Cause.** The operator admits the hash of a pass that every member has, and the relay never heard of a removal.

**Fix.** Once a Body has removed a member or been recovered, each host tells its relays the members' keys, the *roll*. The relay stores that, serves only the hosts on it, and takes a later one only from those.
Rolls are ordered by the number of recoveries and then by height, so neither a sleeper nor an old Body undoes one. A held Body reports none, since it may be a drill. The roll travels as signals that an older relay passes over, and waits for version 5.

| Option | Why it lost, on paper |
|---|---|
| Naming only the removed keys | The thief has the pass, and makes a new key. |
| A new pass at each removal, admitted by the operator | Every honest removal would cut the home off, and the old pass works until it is revoked. |
| Handing the admission on to a new pass | That needs a secret which is written only after the member has gone, and all earlier ones for a relay that was down. It is no safer. |

**What is left.** Until the relay has heard of the removal, the thief is a member, and a changed program could report a roll of its own. No relay can tell that from an owner who has removed all the others.
The home's `health` then fails, and the owner renews the admission. A relay of `776ca872` follows no roll.

**Cost.** The relay stores a small file for each such home, and reads it for each line. If none of the hosts on the roll is left, as after a recovery on new machines, the operator must admit the home again: a backup holds nothing that a stolen holder lacks.
A newcomer's line can be turned away until another member has reported it, and is dialled again within 4 s.

**Test.** `TestARemovedMemberLosesItsHomesRelay` failed before. It now waits for the news to reach the relay. `TestARelayServesOnlyTheHostsOnAHomesRoll` and `TestOnlyAMemberReplacesARollAndOnlyByALaterOne` cover the relay's side.
