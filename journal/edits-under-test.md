# Edits under the one test

## The problem

[The test of order](one-test.md) deployed only changes of needs, and played no devices. Testers found wrong answers in live edits by comparing a Body in which values waited with one in which none did, and no seed could have.

## The design

`bodylab sim --story order-edits` draws a program from that test's blocks, with real `http` and `request` blocks and an `mqtt_out` that the program itself reads. Requests are served in memory.
In two or three rounds it takes capabilities away, fills the Body, has the device turn all actions away, or loses a host. Meanwhile it sends values, and deploys up to seven times in a row.

A deploy is a rollback to any earlier edition, or has up to three edits: a rename, a new branch or effect, a block put between, a removal, a connection added, moved or dropped, another expression, wait, key, address or needs, a wider type or a `migrate`.
The owner makes a dry run and then the deploy, with the host's own retries. It confirms the loss of state, and gives up any deploy that asks about waiting values. So no question excuses a difference.

Afterwards `order.Calm` reads from the log when each value was saved and each program deployed, and plays that as a case, in which nothing waits. It checks three things.

1. Each output and effect has given what it gives in the case.
2. Each request's header and body are of one program.
3. An effect that acts after a deploy, with no value or earlier timer to cause that, was named by the dry run.

It compares as far as [the rules of order](../docs/order.md) fix the result (`latitude`). Behind a join that takes values as they come, it compares them in any order. It leaves out state behind such a join, and times behind a timer or an answer.
If a value or timer falls within a deploy's own tries, it compares only up to there. About 41% of all values are compared in order, 35% in any order, and 24% not at all.

| Other option for the Body in which none waits (argued, not built) | Why not |
|---|---|
| A second simulated Body | Its values would be saved some milliseconds apart from the first's, so timers would race differently. It also doubles the cost. |
| The judge of order, taught to deploy | It repeats each call that the run made, so it would follow a value into the wrong program. |

The case takes each deploy's `Edit` from the run, so a wrong match of names would be wrong in both. No deploy is confirmed over waiting values, which the runner's tests cover.
