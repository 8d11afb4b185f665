# Edits under the one test

## The problem

[The test of order](one-test.md) deployed only changes of needs, and played no devices. Testers found wrong answers in live edits by comparing a Body in which values waited with one in which none did, and no seed could have.

## The design

`bodylab sim --story order-edits` draws a program from that test's blocks, with real `http` and `request` blocks and an `mqtt_out` that the program itself reads. Requests are served in memory.
In two or three rounds it takes capabilities away, fills the Body, has the device turn all actions away, or loses a host. Meanwhile it sends values, and deploys up to seven times in a row.

A deploy is a rollback to any earlier edition, or has up to three edits: a rename, a new input, branch or effect, a block put between, a removal, a connection added, moved or dropped, swapped fields, another expression, wait, key, address or needs, a wider type or a `migrate`.
Each seed draws only some of those sorts, and many new blocks need what is absent.
The owner makes a dry run and then the deploy, with the host's own retries. It confirms the loss of state, and gives up any deploy that asks about waiting values. So no question excuses a difference.

Afterwards `order.Calm` reads from the log when each value was saved and each program deployed, and plays that as a case, in which nothing waits. It checks three things.

1. Each output and effect has given what it gives in the case.
2. Each request's header and body are of one program.
3. An effect that acts after a deploy, with no value or earlier timer to cause that, was named by the dry run.

It compares as far as [the rules of order](../docs/order.md) fix the result (`latitude`). Behind a join that takes values as they come, it compares them in any order. It leaves out state behind such a join, and times behind a timer or an answer.
If a value or timer falls within a deploy's own tries, it compares only up to there. About 42% of all values are compared in order, 34% in any order, and 24% not at all.

| Other option for the Body in which none waits (argued, not built) | Why not |
|---|---|
| A second simulated Body | Its values would be saved some milliseconds apart from the first's, so timers would race differently. It also doubles the cost. |
| The judge of order, taught to deploy | It repeats each call that the run made, so it would follow a value into the wrong program. |

The case takes each deploy's `Edit` from the run, so a wrong match of names would be wrong in both. No deploy is confirmed over waiting values, which the runner's tests cover.
It edits no source, `parse` or `exec`, and plays no power cut or step of the clock.

## Runs

| Seeds | Code | Failed |
|---|---|---|
| 1 to 100 | The product of `f4a05ade` | 11, since [edits overtook waiting values](bugs/edit-overtakes-waiting-values.md) |
| 1 to 9000, in parts | Drafts of `dc4ee557` | 12, of which two were the judge's mistakes and one [a crash](bugs/pauses-outlast-their-program.md) |
| 1 to 1000, with new inputs and few sorts | Before `018d4516` | 2, for present values that were owed |
| 1 to 4000 | With those fixed | 0 |
| From 100001, stopped early | `018d4516` | 2: a `get` that became a `from`, and [a present value's time](bugs/present-value-sees-its-effects-time.md) |
| From 200001, stopped early | `ca44ccfc` | 2: [a fault of `bodyline test`](bugs/test-skips-the-broker.md#retained-messages-came-too-late), and a variable that moves a timer |
| 300001 to 303000, and 313001 to 320000 | `c2b95e2a` | 0 |

The judge's mistakes were to expect exact times behind a Go kind that sees the present, and behind a join that takes values as they come. Rule 7 leaves both open.

The last 10,000 seeds had 65,249 deploys, 28,069 of them while values waited, and 8,139 more that asked and were given up. They compared 438,823 values, and 1,471 times an effect acted on a deploy. A thousand seeds take about three minutes of processor time.
The two sweeps before each found about one cause in 4,000 seeds, so rarer ones are likely to be left. A tester found two edits that no seed drew.

## The release's faults

Eight faults of `78350ae1` are among the simulator's mutants. These are the first seeds that caught each, before swapped fields were drawn. The last was an earlier form of today's mutant.

| Mutant | Seed |
|---|---|
| A request takes the sender's headers | 5 |
| An edit overtakes waiting values | 9 |
| A dry run ignores retained messages | 32 |
| A new reader takes earlier values | 42 |
| A deploy knows only the last maker | 539 |
| A second deploy fills slots again | 814 |
| A dry run ignores the broker | 1633 |
| A present value sees its reader's time | 172 |

Once swapped fields were drawn too, seeds 1 to 3,000 caught neither the second deploy nor the reader's time. Seeds 6866 and 8150 catch the first and 5931 and 7329 the second, and all four pass without a mutant. So the search for this story's mutants now goes on to seed 15,000.

**What we first missed.** With all sorts of edit equally likely and no new inputs, 3,000 seeds caught neither the second deploy nor the broker.

## Data of earlier releases

Each of the six released binaries saved four values in front of a `map` without a host, and took a backup. Today's build opened each folder and each backup. In all twelve an edit of a `filter` behind that map asked, the same text did not, and every value then arrived once and in order.
From a folder the three requests went out, and from a backup they were put in doubt, as after any recovery.
