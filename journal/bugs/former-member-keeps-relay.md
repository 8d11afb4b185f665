# A removed member kept its home's admission to the relay

**Found by** a review of this journal (by a model).

**How it showed.** After `remove`, the former member opened a line at the relay with the secret that it had, and was welcomed as a host of that home. It could so use up the home's share.

**Cause.** The operator admits the hash of a pass that every member has, and the relay never heard of a removal.

**The fix that was tried** is commit `20d27cbf`. In it, once a Body has removed a member or been recovered, each host tells its relays the members' keys, the *roll*. The relay stores that, serves only the hosts on it, and takes a later one only from those.
Rolls are ordered by the number of recoveries and then by height, so neither a sleeper nor an old Body undoes one. A held Body reports none, since it may be a drill. The roll travels as signals that an older relay passes over, and waits for version 5.

| Option | Why it lost, on paper |
|---|---|
| Naming only the removed keys | The thief has the pass, and makes a new key. |
| A new pass at each removal, admitted by the operator | Every honest removal would cut the home off, and the old pass works until it is revoked. |

**Why it was undone.** An independent tester (a model), on the latest fixes, showed three ways in which plain use shut true members out of the relay.

- A second `relay admit` deleted the roll, and open lines did not repeat it. A host that had been removed while it was off then reported its old roll, which evicted later members.
- Two recoveries of one backup have the same count, so the second Body's rolls were refused as older.
- A host that joined a held, recovered Body was turned away until `release`.

That is worse than a share that only a thief would use up. The relay could mend the first by remembering the roll of each open line, but the others need a better order of rolls, and a way to tell a drill from a recovery.
The design also needed a new admission after a recovery on new machines, and let a thief report a false roll before the removal.

## A second fix that was undone

`6856bcec` handed the admission on to a new pass. That had lost on paper, because it seemed to need every earlier pass for a relay that was down. It does not, if the relay hears first.

1. A removal without `--keep-tokens` marks the secret as exposed, in the same record.
2. Once the member has gone, each host makes up a secret, and names its pass to every relay as an *heir*. The relay saves that name, and answers.
3. A host that has all the answers proposes its secret. The record counts only at the height at which the host asked, so one wins, and never across another removal or change of relays.
4. The first line with the new pass renames the admission. The old pass is refused from then on, and its calls end 2 to 4 s later.

A fault before step 3 leaves the old pass in force and the mark set, and after it every relay knows the new one. The relay learns nothing about members and orders nothing, so none of the roll's three faults can arise.
A member that slept through it has no line, but calls need no pass, so it calls home and learns the new one. A held Body waits for its release, since it may be a drill. The relay keeps the first name, so a home cannot dodge `revoke`. All this waits for version 5.

**Cost.** Relayed connections are made again once. A phone's values paused for at most 0.27 s in four runs. A Body that is recovered from a backup of before the removal must be admitted again, as `status` says, since such a backup has nothing that the removed member lacks.
While a relay is down, has not admitted the home, or runs an earlier release, the old pass lasts at both relays, which `set relay` reports.

**What no design can do.** In one run the laptop is stolen, the hub removes it, and the thief recovers the Body from the laptop's copy. In the other the hub is stolen, the thief removes the laptop, and the owner recovers from it. The relay sees the same in both.
So a thief who is first can take the admission. The owner's `health` then fails, and only the operator can settle it.

**Why it was undone.** An independent tester (a model) tried holders that meet only through the relay. The leader was lost just as it had first used the new pass, and then the relay or the other holders restarted.
Those had the new pass in their logs, but did not know that it was saved, so they showed the old one and were refused. A running majority then never met again.
That is worse than a share that a removed member can use up, and the fix also made every earlier backup need the relay's operator. A whole fix must keep the old pass until a majority has used the new one.

## The fix

It is the second fix again, from version 6, with one more step. The first line with the new pass still renames the admission, but the relay goes on serving the old pass, in a share of its own.

5. Once the new secret is saved, the leader makes one more entry. A holder stores each entry with the commit index that it came with, so one that has this entry uses the new secret even after a restart.
6. When every holder has it, the leader records that.
7. A host that knows this record *disowns* the earlier passes, each time that its line opens, and the relay ends them.

The last step states a saved fact, so it may be repeated, lost or sent late by any member, and the relay still knows nothing of members. An old pass can neither name an heir nor disown one.
A second removal before step 6 begins again at step 1, and the relay serves up to four old passes until then.

| Option | Why it lost, on paper |
|---|---|
| The relay counts the holders that have shown the new pass | To have used a pass is not to have stored it, which is how the second fix failed. |
| Wait only for a majority | Any majority would have one holder that the others can call, but a host that the relay has turned away asks again only after 15 to 30 s. |
| End the old pass after a grace period | A holder can be off for longer than any. |

**Cost.** As for the second fix. Also, the old pass lasts while a holder is away, until it returns or is replaced, and `set relay` says so.

**Test.** `TestARemovedMemberLosesItsHomesRelay` was marked to fail. `TestTheOldPassLastsUntilEveryHolderHasTheNewOne` plays the fault that undid the second fix, on holders that meet only through the relay.
It fails if the leader does not wait in step 6, and so does `TestAnOldPassEndsOnlyOnceEachHolderWouldRestartWithTheNewOne` in the simulator.
