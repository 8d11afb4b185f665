# Effects that fall behind, and a store that seems to grow

**Decision.** Neither is a leak or a stall, so the code is unchanged, and the manual states both.

An independent tester (a model) recorded 30 runs under faults at `3b4e5495`, and left two leads. We repeated three of those runs with its recorder, at once on four cores, two of them shortened.

## An effect fell up to 30 s behind

The effect acts at most once, and was sent 15 values a second. We took the time between two of its actions while another value was already saved and waiting.

| Run | A sender's save: p50; p90, ms | Between actions: p50; p90, ms | The longest wait of a value |
|---|---|---|---|
| Syncs of 150 ms, no faults, 40 s | 267; 363 | 302; 324 | 74 s, and 395 of 676 values still waited at the end |
| 18 faults, with power cuts and old disks | 9; 72 | 20; 55 | Under 9 s, but for one value in doubt that the tester retried |
| 10 faults and 101 deploys | 5; 27 | 28; 102 | 3.6 s |

So the effect never stopped. It makes one action for each save, and falls behind whenever a save takes longer than the 67 ms between its values.
On a disk that other values keep busy, a save takes two syncs, since the claim arrives while one is under way. That made 3.3 actions a second in the first run, where a repeatable effect kept within 3.9 s.
The tester's other slow runs shared five cores among up to eight, and its one repeat on free cores passed. We did not reproduce those, so that their saves were slow is inferred.
`claim_ahead`, `parallel` and `repeatable` lift the limit. Without them a crash may leave only one action in doubt, which takes a save for each.

## Disk use and descriptors still grew after 30 minutes

The soak ended with 130 MiB for 15 MiB of state, and descriptors had risen from 70 to 300. In 200 s of it with more deploys and large values, sockets stayed between 21 and 43, and tables under 3 MiB.
All the growth was in Pebble's files of large values: 58 of them, each of about 0.5 MiB and each open. Every flush makes one, and it stays while any value in it is live, until a table [refers to 250](going-wide.md).
The soak's 230 more descriptors and 115 MiB are 230 such files, so it stopped before the first cleaning. We made 1,500 flushes of 0.5 MiB in a store alone, of which a seventh overwrote random keys and the rest a few busy ones:

| Live state | Files | Their size |
|---|---|---|
| 15 MiB | Four times up to about 370, and then back to under 100 | Between 36 and 169 MiB |
| 228 MiB | 977 at the end | 500 MiB, and still rising slowly |

Open files are bounded apart from that, by [a twelfth of the limit](bugs/store-outgrows-descriptors.md), and a disk that is short of room is cleaned early. We did not find where the larger state levels off.
