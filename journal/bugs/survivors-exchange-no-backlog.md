# Survivors that could not vote exchanged no backlog

**Found by** an independent tester (a model), on real hosts, in two forms.

**How it showed.** A majority was lost while one survivor was still fetching its [segments](../segments.md), and another had them all. That other's folder had been moved, or both had rebooted.
`recover` said to run them together, but nothing was ever fetched. Its other way, `--without`, left about 130 of 901 saved values.

**Cause.** Segments travelled only between replicas that take part in Raft. A rebooted one does not until a majority has answered it, and a moved one never does.

**Fix.** Such a disk must not vote, because it may have forgotten something. What it has of the committed log is still true. So asks and answers need no Raft, and go to the member that has the replica's disk.
A replica that is out of Raft opens its checkpoint in a second ledger, and applies as much of its log as the asker's history shows to be committed, a batch for each ask. It makes no checkpoint of that.
If the survivor that lacks values has itself been moved, it fetches into the same ledger, and its `status` shows what is left.
To raise its own commit index would have been less code, but could change the holders under a roll call.

A rebooted survivor still learns of no later commits. If a source has let the first of its segments go by one of those, it goes on asking for them. That needs a drain at the moment of the loss, and is from reading.

**Test.** `TestSurvivorsThatCannotVoteStillExchangeTheirBacklog` failed before, in each form.
