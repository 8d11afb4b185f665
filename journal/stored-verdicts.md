# Keeping what a release stored, and what it made of it

**Problem.** Holders apply one record at different times, and so under different versions. If a later judge gives it another verdict or effect, they part.
The stored logs had only sends, steps, deploys and readers. Their test asked only that nothing be rejected, and the sum that plans carry covers only counters.
The folders of format 3 had one holder, and predated the release.

**Folders.** `cmd/bodyline/testdata/formats/orchard/3` has three Bodies as the binary of `5e5ee99` left them: with unequal logs, with an overwritten tail, and in a change of holders.
Each runs `testdata/orchard.hcl`, which leaves every kind of stored data waiting. Two first attempts left less than they seemed to:

| Attempt | What it stored | What works |
|---|---|---|
| Send to an effect that has no host | Plain values in front of the effect, and no actions | Hang the first action, let the others gather behind it, and kill the host |
| Compare the holders' backups at one index | Nothing, since each backup adds an entry | Compare them at rest, without the time |

A payload is stored unread only for a moment. A source on a host with a link of 300 ms makes that long enough to kill it.

**Verdicts.** `internal/core/ledger/testdata/5e5ee99.verdicts` has 161 logs of up to 40 entries, each with its checkpoint. After every entry it has the release's verdicts and
a description of the whole state. A committed log has hardly any rejections, so records from elsewhere in the log are also tried after each entry, on a speculative state.

A checkout of the release was patched to write down every ledger that it opened and every entry that it applied. It then ran these, whose logs were cut into stretches of 40 entries.
A stretch was kept if it reached a new statement or had a new field of a command, and a few more at even intervals.

| Source | Stretches | Kept |
|---|---|---|
| The simulator's stories | 10,236 | 62 |
| Tests on real hosts, those of old formats included | 576 | 45 |
| The ledger's own tests, with the records that they saw rejected | 687 | 52 |
| Two logs made to pass the limits on senders' names | 2 | 2 |

They have all eight kinds of record, and replaying them runs 88% of the statements of `judge`. Not reached are the expiry of a queue, an effect's `Rest`, a program stored as a blob, and the report of a repair.

**Why descriptions, and no hash of the checkpoint.** A hash would fail at every change of storage, and would not say what differs. The description leaves out zero fields and the wording
of rejections, so types can gain fields and messages can improve.

## Format 4

**Folders.** `cmd/bodyline/testdata/formats/cottage/4.zip` has three holders and a backup as the binary of `c718c168` left them, with what that binary reported of them.
They hold what this format added: the broker's users, rules, authority, sessions, queues, retained messages, a will and two half-done exchanges at QoS 2, and variables, a history, traces, confined tokens, a family's sign-in and settings.
Nothing in them expires, and their tests also pass with the hosts' clocks a year behind or four years ahead.

**Verdicts.** `c718c168.verdicts` was made as above, from the simulator's stories with and without MQTT traffic and from tests on real hosts. Of 2,592 stretches of up to 20 entries, 98 were kept.
They run 69% of the statements of `judge`; much of the rest reads older formats. The description now includes the broker's tables and the newest traces.
A ledger that skips the broker's deletions fails on them, and so does one that looks for traces under another key. Both pass on the verdicts of format 3.
