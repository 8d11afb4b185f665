# A deploy marked a holder as damaged while it fetched its backlog

**Found by** a reviewer (a model) from reading, and shown on real hosts by an independent tester (a model).

**How it showed.** One holder was off, and one was back and still fetching its [segments](../segments.md). A deploy added an output behind a keyed `changed` with a queue.
The returned holder logged "value 3 of a stream is missing" and was trusted no more, so two sound holders saved nothing. `recover` on it failed with the same words.

**Cause.** Applying must never read a segment, but a deploy read up to 4 MiB of queued values, to tell which keys they are of.

**Options,** all argued. The first was the plan, until its hole showed.

| Option | Verdict |
|---|---|
| The replica waits at the deploy until it has the values | It goes on acknowledging, so the others may drain the queue and let them go. It would then wait for ever |
| It applies without them, and copies the handover from another replica | If the leader is lost, the only other has the values but not the deploy |
| It acknowledges no such deploy until it has them | The Body stops for the fetch, which thin copies exist to avoid |
| A thin copy keeps what a deploy might read | That is 4 MiB of any stream, since an edit can make any of them keyed |
| No thin copies | A return costs its backlog again |
| **The leader reads the values, and the record says what it found** | Chosen |

**Fix.** From version 7, the fingerprints of the queued values follow the program beside the deploy's record, so the chain stays small. They take at most about 330 KB. No replica reads a queue to apply it.
A record of version 6 cannot have them, so this build neither offers nor takes a thin copy until the version has risen. `recover` passes over the values that such a record would read and the disk lacks, since it gives those up anyway.

**Cost.** The leader reads those 4 MiB and plans the handover once more, in a deploy that has keys and waiting values. At version 6, a holder that returns counts only once it has the whole backlog.

**What is left.** A holder that `78350ae1` left fetching, and that meets such a deploy before the version rises, is still refilled as damaged. Let `status` show no fetch before you upgrade a host.

**Tests.** `TestADeployLeavesAHolderThatIsStillFetchingSound` and `TestAHolderThatWasStillFetchingAtADeployCanBeRecovered` failed before. `TestASalvagedDeployPassesOverTheValuesThatAreLacking` covers the older record.
