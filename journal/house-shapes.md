# A house's slowest shapes, and its cost of a message

**A round parses each payload once, an input's messages share a chunk, and a sliding window neither weighs its items nor makes garbage.**
The two slowest shapes hold 9,000 events a second, where they held 4,000 and 4,500. The targets of 25,000 for those, and of 60,000 a second and 120 µs for a house, are missed.

All figures are from three hosts and their load on four cores of a machine with a load average of 25 to 230, with files in memory. Trust the ratios within a row. Every answer was checked.
The shapes have 200 devices behind one bridge, with payloads of 330 bytes and Zipf's traffic.

## What each change gains by itself

Each row is three alternating pairs, except where it says otherwise.

| Change | Load | The leader's share of a core, before | After |
|---|---|---|---|
| One parse for a round's inputs (`4edb390f`) | 20 inputs on a wildcard, 4,000 a second | 109% (behind), 92, 93 | 91, 71, 70 |
| One feed for each input in a step (`a23423c9`) | The same | 91, 71, 70 | 78, 60, 58 |
| A window is not weighed, and a splat copies its fields (`2ad121ce`) | A window of 5 s and its mean, 4,000 a second | 95, 70, 74 | 67, 56, 59 |
| Long lists come from the round's memory (`7c1379b6`) | The same, 6,000 a second | 89, 83, 90 | 65, 68, 73 |
| The broker looks only at ports that may have work (`349039de`) | 2,200 components, 1,000 a second; two pairs | 46, 45 | 40, 44 |

| All together | Before | After |
|---|---|---|
| 20 inputs on a wildcard: highest rate, in one search | 4,500 | 9,000 |
| Seven inputs for each device: the same search | 8,000 | 8,000 |
| That shape at 11,000 a second: p99; the leader's memory, partly through other work | 1,890 ms; 333 MiB | 243 ms; 119 MiB |
| The window: single runs | p99 of 18 ms at 4,000, and 987 ms at 7,000 | 16 ms at 9,000 |
| `bodylab house`, which nothing was tuned to: highest rate, in two seeds, with other work's gains | 10,000; 7,500 | 17,000; 18,000 |
| The same at 5,000 a second: µs an event, in three seeds | 255, 236, 245 | 233, 227, 234 |
| Its p99, in ms | 26, 55, 58 | 42, 33, 39 |

## Many inputs on one message

Each input got its own copy, parsed it after a pass that counted its items, and took its tree from the heap. That was 31% of the leader. The trees of a round are now kept by their text.
A failed parse is not kept, and neither is a text of over 4 KiB.

**My first guess was that parsing was the cost.** The larger part was the chunk. Inputs whose values meet are ordered by time, each change of input takes a new time, and a feed had only one.
So every copy made a chunk of its own, which the judge, the ledger, the feeds and the runner each handled. A feed now lists the gaps between its values' times, from version 6.

At 12,000 a second offered, a copy costs the loop about 4 µs, and 25,000 a second would need 1.9.

| Share of the leader | |
|---|---|
| The inputs' calls, of which finding and converting the field is 5 and parsing 4 | 21% |
| The join of twenty connections, which takes one value at a time from each | 20% |
| Judging, copying and compressing 7 KB of copies for each message | about 20% |
| The broker | 10% |

The floor is one input and twenty `map`s, which holds 25,000. To reach it, the compiler would have to merge inputs that have the same topics. Each has its own retained messages, queue, edits and
place in the order, so that was not tried. One copy in the log was not built either. It would save most of the third row, which by estimate gives 11,000 a second.
To parse in the broker, and feed only the fields, was ruled out: a deploy may change the type while a message waits, and `errors` shows the payload as it came.

With seven inputs for each of 200 devices, a step's 128 feeds have about one value each, so nothing is shared but the parse. Its profile is flat: 35% in the runner, 15% in the broker's step and 10% in applying.
That limit on feeds [bounds memory](bugs/two-inputs-take-much-memory.md), and was left.

## The sliding window

A window emits all its items for each value, so the work grows with the square of the rate. At a rate r, the average list here has 0.24 r items: 5,900 at 25,000 a second.
That rate leaves about 3 ns for an item. One took about 150 ns at first, and now takes about 30.

| Share of the leader at 9,000 a second | |
|---|---|
| Loading the pages of 32 items | 19% |
| Copying them into a list, and clearing that | 13% |
| Reading one field of each | 19% |

**After the first change the collector was the limit.** The two lists made a gigabyte of garbage a second, and once a large Body's heap was kept small, 7,000 a second fell behind again.

Two further steps were weighed and not built. A list that is kept between calls would save the first two rows, for about 12,000 a second, but it is a second form of the state, and no simulated program has a window to check it by.
The floor is a running sum, which needs the window and its reader to be one component. A sum of floats that is kept up by subtracting also differs from the list's own in its last digits.

## The house

At 25,000 a second, one message takes the loop about 36 µs, and 60,000 would need 16. No part of it is large.

| Share of the leader | At 25,000 a second | At 5,000 |
|---|---|---|
| Reading payloads | 14% | 3% |
| The other calls, of which histories are 7 and windows 6 at the higher rate | 42% | 21% |
| The broker's steps | 11% | 10% |
| Steps and questions from the runner | 5% | 9% |
| Applying and writing the log | 5% | 14% |
| System calls, across these and the sockets | 5% | 9% |

At 5,000 a second the floor is 500 commits at an estimated 370 to 700 µs, and up to 69 µs for a message, which is what all three hosts take at 25,000 a second. That makes 106 to 139 µs. The house makes 600 to 750 commits a second, and
its rounds of eight messages run from cold caches. A burst of three times the rate comes near what the loop holds on these cores, which is the likely cause of the p99.

**A failed attempt** (`ffb567d0`, reverted). A quiet listener's wave waited up to 2.5 ms for a crowded listener's, to share its commit. Commits fell by 8 to 21%. CPU fell by 2 to 5% in three houses, and by 9 and 14% in another.
But the median changed by −0.3 to +0.8 ms, mostly upward, and it is the quiet device, such as a light switch, that waits.

To parse apart from the loop would save at most the first row, and was not tried. For 60,000 a second, the components that are in no chain would have to run on several cores.
