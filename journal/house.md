# A house in the lab

**`bodylab house` draws a home from a seed, and each of its automations has a small model that gives every answer.**
The reference times simple chains through the Go client on fast disks. An independent tester (a model) showed that a realistic home held a sixtieth of its rate, and fell seconds behind on slow cards.

## The choices

| Question | Chosen | Not chosen |
|---|---|---|
| The model | A few lines of Go beside each automation | The evaluator of `bodyline test`. It shares its kinds with the runtime, so both could be wrong alike, and it would cost the load as much CPU as the leader. |
| The order at joins | Only the bridge's devices meet in joins, since one connection has one order. | Accepting any order that several connections allow, which needs a search |
| Timers | An answer is owed until a later message is sent that may cancel it. It may never be early, repeated or out of order. A `delay` is always owed. | Guessing from the send times which timers fired. So a `held` or `debounce` that misses a firing is caught only if that is its last. |
| A window of 5 s | The program adds the total before the window, so the answer is the same wherever that begins. | Checking the window's span. Histories are not read back either. |

A test edits one fold of the program, and the run fails at its first answer. On 41 random mixes of size, rate, links, stalls and deploys, no answer was wrong.

## Every run

Each pair shares a new seed, and the last release ran first. They had four cores of a VM with a load average near 40, and the rows of refills, stalls and quiet homes shared those with each other.
Those rows are of `7c1379b6`, the reference's of `8681a31c`, and the rest of `c5252a74`.

| Figure | `3b4e5495` | Now |
|---|---|---|
| Cards: p99, ms | 1,540; 1,343; 1,475 | 88; 90; 680 |
| Cards: CPU an event, µs | 210; 204; 204 | 247; 245; 247 |
| The leader's stall, ms | 1,085; 1,100; 1,076 | 86; 68; 92 |
| The worse follower's stall, ms | 101; 91; 93 | 66; 86; 92 |
| A refill, s | 39.9; 39.9; 38.9 | 6.0; 5.8; 6.0 |
| p50, ms | 3.1; 6.4; 3.3 | 3.0; 2.9; 3.2 |
| p99, ms | 11; 36; 22 | 15; 11; 21 |
| CPU an event, µs | 245; 231; 264 | 244; 240; 264 |
| Timers under that load: p50/p99, ms | 53/60; 56/72; 53/64 | 3.2/8.6; 3.1/8.6; 3.3/13 |
| The largest host, MiB | 84; 89; 80 | 73; 68; 79 |
| 1,400 components: MiB | 301; 338; 322 | 106; 106; 112 |
| The same: p99, ms | 47; 24; 27 | 37; 44; 40 |
| The same: CPU an event, µs | 268; 287; 291 | 287; 312; 312 |
| Three deploys in each run, ms | 231, 240, 130; 317, 240, 228; 285, 301, 284 | 114, 92, 74; 100, 95, 95; 81, 98, 96 |
| The middle one of those took, ms | 522; 541; 575 | 687; 791; 802 |
| Highest rate | 18,750; 17,500; 11,875 | 16,250; 21,250; 21,250 |
| The same, 20 wildcards | 4,375; 5,000; 4,688 | 9,375; 11,875; 12,500 |
| The same, windows of 5 s | 5,312; 5,625; 5,312 | 10,000; 8,125; 4,688 |
| A quiet home's timers: p50/p99, ms | 53/54; 52/55; 52/53 | 2.8/7.2; 2.7/4.0; 2.9/6.2 |
| Its syncs a day, thousands | 373; 356; 324 | 371; 356; 335 |
| The same with only a history | 317; 313; 250 | 320; 311; 253 |
| The reference on two cores: p99, ms | 8.2; 13; 11 | 15; 12; 12 |
| The same: CPU an input, µs | 128; 133; 122 | 142; 133; 126 |

**The 680 ms on cards is not explained.** Its seed, 703600503, gave 85 ms in one later run, so the house's shape is not the cause. The busy machine may be, but that was not shown.
The first search for the highest rate of today's build ran beside a compiler for part of its time.

Some things got dearer. On cards an event costs a fifth more CPU, though the old build was behind, and so worked in larger batches. A deploy pauses less, and takes longer to return.
