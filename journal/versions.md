# Versions and rolling upgrades

**A Body has a version, which gates what is written and never how a record is judged. The leader raises it when every member can run the next.**

## The problem

Each release had one exact protocol name, so all hosts were replaced at once, and a laptop that slept through that woke shut out. A folder was raised to the new
format at its first start, so there was no way back. Unknown fields of a command vanished as the leader decoded and encoded it. And `Mended()` compared the Body's
rules with the build's, so raising that constant would have judged every format 3 log by the faults of format 2.

## One judge

| Option | Why not |
|---|---|
| Freeze a copy of the judge for each format | About 8,500 frozen lines, to remove 1,100 live ones. |
| Convert a folder as it opens | No holder knows which of its last entries are committed. |
| Branch on the version in the judge, as `Mended()` does | Each version doubles the paths, and nothing shows which branch an old log takes. |
| **New behaviour takes a new field** | Chosen. A record says in full what it means. |

Strict decoding is itself new behaviour: format 2 wrote fields that have since gone. So strict commands and tagged steps are new kinds of record, and
package `former` reads the old kinds as leniently as ever.

## Who keeps writers honest

The first plan was only a rule, that each writer tests `View.Version`. One forgotten test would then put a record in the log that an older holder rejects, and
a holder that rejects a committed record is replaced. So each new field names its version in a tag, and the leader's own judge rejects a record that sets one too
soon. The walk is by reflection, and is skipped when the Body is at the build's newest version, which is nearly always.

## When to raise

| Option | Why not |
|---|---|
| When all members are in touch with the new release | Two phones may never be awake together. |
| When each has once been seen with it | A holder that is stopped so as to go back would be shut out by the upgrade of the last other host, and the Body would lose its spare. |
| Only on the owner's command | 12,000 homes would stay at the old version. |
| **Holders in touch, and the others by their last word** | Chosen. The owner can forgo any member that is away, but none that is running. |

No rule closes the last gap: a host can go back while the raise is being saved. It then meets the raise, and stops like any host that is too old.

## A host that is too old

It can learn that from a greeting, a view, its own log, a checkpoint or a snapshot. All five end the member with `version.TooNew`, and the host makes another that
is given no storage. That was simpler to trust than teaching the replica, the blob store and custody each to stand still. It does not save the newer view, since
it would drop the fields that it does not know. It goes on greeting, so that the others can say why it takes no part.

## Testing a release that does not exist

| Option | Why not |
|---|---|
| A dummy record in the product, behind a flag | The "old" binary would know the field, so strict decoding would never be tried. |
| Build tags | Empty hooks in the judge and the leader, for good. |
| **Edits through `go build -overlay`, as for the mutants** | Chosen. They double as the worked example. |

One wrong guess: the simulator was first to pretend at the level of the member, and leave the ledger's limit a constant. A "new" member's ledger then stopped at the raise.
Passing the limit down was a few lines, and means that the simulator runs the same stop as a real old build.

600 seeds of `rolling-upgrade`, and 1,500 mixed seeds, passed. In six upgrades of the reference Body at 5,000 inputs a second, on four cores of a busy machine, the slowest
value took 16, 17, 19, 21, 39 and 42 ms.

## Fields that hid again

Format 4 gave real fields to the marks that format 3 had nested in byte strings. Within the same format, three fixes then hid new ones, each because that was the smallest change. They are in `926f0723`.

| Hidden as | Now | Price |
|---|---|---|
| A sequence number of -4, which announced that an origin had been carried over an outage | An origin starts with a set of the fields that follow, and an unknown one fails the reader. | Origins of formats 2 and 3 are translated as they are read. Fields that are zero take no room, so the usual origin is two bytes shorter. |
| A token's inputs and outputs, within the text of its role | [`Token.Scope`](apps.md#tokens-that-name-their-inputs-and-outputs) | Tokens can no longer be compared with `==`. |
| Two more numbers after a window's counts, behind a zero that only held a place | A state key of its own, `spilled:KEY` | One more look at cached state for each value. |

A new field in the window's state type was rejected: every deploy of an old program would then have widened its state, and a rollback would have asked to discard it.
For the same reason, the state layouts that format 3 released stay as they are, such as the flags within an outside broker's receipts. They are one component's own values, which no record, message or judge looks into.

## Not done

New kinds of message between members have no tag that the leader checks. A member that meets one ends its leader stream, which costs a plan and no answer.

## The end of version 4

With version 6, a Body runs only at 5 or 6. About fifty branches had served only to keep one running at 4, and each new field would have doubled some of them. The judge's old rules and the readers of old data stay, since no holder knows which of its last entries are committed, and so none can convert as it opens.

A leader raises an older Body to 5 at once, as it always has for formats 1 to 3. That is the one danger: a host that tries this binary beside such a Body could no longer go back.

| Option | Why it stands or lost |
|---|---|
| Keep gating what a host writes to its own disk, such as the log's end marks | It lost. A lone host would still raise its Body, so going back would work only by luck. |
| Have only the `upgrade` command refuse | It is not enough, since an older command may drive the trial. |
| Refuse in the command, and again in a host that is on trial, before it opens its store | It stands. A host that is upgraded by hand is not refused, since its owner has stopped all hosts for that. |

A review of the new code (by a model) found three fields that were sent before the version had risen. Older hosts would have passed over them, but they now wait too. Nothing checks messages for this, as the judge does records.

## The end of version 5

With version 7, a Body runs only at 6 or 7, by the same rules. About sixty tests of the Body's version went, with the writer of the ages that came before births, and the trace that `upgrade` left in a binary's length for hosts of `3b4e5495`. Three kinds of branch stay.

| What stays | Why |
|---|---|
| Tests of a program's language | A stored program is not rebuilt unasked, so one of language 5 still runs as it did. |
| The judge's rules, and the readers of old ages and tables | Stored logs and checkpoints need them. |
| The store's test before it empties a table | It runs before a host on trial can refuse a Body that is too old, and the older binary would take such a table for damage. |

One thing could no longer be set up: a remote holder that joined readable, which only version 5 admitted. Such holders still exist, until their homes have a backup key, and two stories of the simulator cover them.

| Option | Why it stands or lost |
|---|---|
| Drop those stories | It lost, since the code that turns such a holder blind would go untested. |
| Have the inviter's host mark the join as blind, and let the simulator omit that | It lost. A host of `78350ae1` leaves that to the leader, so its invites would admit a readable holder. |
| A field of `Tuning`, beside the one with which the simulator mixes releases | It stands. |

Five tests went with the behaviour that they showed: that no member is starved before version 6, two of repeats at version 5, and two of a Body that is half upgraded from `3b4e5495`. The tests of the trace now run against hosts that take word.

## What version 6 has cost so far

Three alternating runs of `bodylab bench --cores 2 --duration 8s --losses 0 --seed 70110` on a quiet machine, of `3b4e5495` and `8f95c263`:

| Shape | Figure | Before | After |
|---|---|---|---|
| `reference` | p50, ms | 2.05, 2.08, 2.02 | 2.11, 1.92, 2.03 |
| | p99, ms | 4.5, 5.1, 3.8 | 5.6, 4.2, 4.4 |
| | CPU an input, µs | 98, 103, 98 | 104, 94, 105 |
| `mixed` | p50, ms | 4.42, 4.48, 4.42 | 4.48, 4.48, 4.48 |
| | p99, ms | 10.9, 10.9, 8.8 | 11.1, 9.3, 11.1 |
| | CPU an input, µs | 166, 182, 167 | 180, 173, 181 |

All ranges overlap, but the medians of CPU are 7 and 8% higher, so a small cost is likely.
