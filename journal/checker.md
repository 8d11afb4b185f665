# Checking outputs as they flow

**The checker replays values in the order delivered, as they arrive, and shares no logic with the runtime.**
One checker judges simulated and real runs.

## The problem

A run at 500,000 inputs a second, or of 30 minutes, cannot keep its history and check it afterwards. Yet an output's
right value depends on every value before it, on how merges interleaved their sources, and on whether each value of
unknown outcome entered the Body.

## Options

- **Search for a legal order, as Porcupine does.** Not built. It needs the whole history, and the search grows with the
  number of unknown outcomes.
- **Calculate ahead from what was sent.** Not built. It cannot know an interleaving or an unknown outcome, so it would
  cover only straight paths without faults.
- **Replay in the order delivered.** Chosen. Each value names its sender, number and route, and its contents are a pure
  function of those. For each output the checker unfolds the graph into a tree with its own fold states, and pushes each
  delivered value through it. Separately, one byte per value in flight gathers evidence for and against that value having
  entered, and any contradiction is a violation.

The price is one rule for generated programs: no filter that drops values follows a fold, since it would hide the order
in which they passed. So a fold's `when`, and a dropping filter after a fold, are not exercised under faults here.

Sending, calculating and checking one reference value takes 0.76 µs, the test's own calculation included
(`go test ./internal/lab/history -bench .`).

## The generator was the first limit

Offered 500,000 inputs a second, the first load generator fell behind, and the product looked slower than it was. These
are single runs of 3 s on a busy 32-core machine:

| Generator | p99 behind its schedule |
|---|---|
| 5 workers, any of which sends to any input | 2,228 ms |
| 2, 4 and 8 workers, each with its own inputs | 950, 1,769 and 918 ms |
| 3 workers with their own inputs, and each burst grouped by input | 16 and 8 ms in two runs |

The wrong guess was that the workers only fought over the popular inputs. A mutex profile showed them waiting on the
client's lock and on the checker's, each taken for every value. Reports now give the generator's lateness and the rate
really sent, so that such a limit shows.

## Does it catch a broken build?

`bodylab chaos` was run on builds with one safeguard removed each:

| Removed | Result |
|---|---|
| the wait for a sync | `missing` and `wrong-result`, at the first `power-cut-all` |
| duplicate tracking | `repeated`, at the first `kill` |
| `needs` | `needs`, in the first plan |
| the old-disk rule | nothing in 18 episodes of `old-disk` and `kill`; `minority` under `stale-majority` |
| the judge's checks of epoch, host and state version | nothing in 17 episodes of pauses and cuts |

`old-disk` alone was too weak, because an up-to-date majority was always there to repair the disk; `stale-majority` was
added for that reason. Real processes did not expose the missing fence. The likely reason is that a member whose connection
breaks abandons its epoch by itself, so no stale step reaches the judge.

The first run of every fault found one real defect: a leader whose links passed only small packets kept leading for 12 s,
because its followers dropped it and reconnected out of step with each other.

## HTTP clients

The checker saw only the Go client, so calls, webhooks, server-sent events and reads of keyed state were tested only with one chosen fault at a time. Three customers now number their requests, and a keyed fold counts them.
One that repeats a request under its key until it succeeds must find the count equal to the number, so a loss or a repeat shows in the next answer, and no search is needed.
Six faults were planted, and `chaos` caught each: a forgotten key, another call's answer, a saved webhook called refused, an answer before the save, events that resume one late, and a read from a host's own copy.

The streams `/v1/send` and `/v1/recv` are not driven. The host runs the Go client behind them.

## Two excuses that covered too much

A review by an independent tester (a model) held each excuse against the promises.

| Excuse | What it let through | Now |
|---|---|---|
| Any report of refused webhooks, while some webhook had not been answered 200 | That count never fell for a request that failed, so after the first fault every report passed, whatever it counted or quoted. | The quoted request must have had a try that was refused or unanswered, and all reports together may count no more than those tries. |
| Any report of the broker's about the lamp, the plug, a visitor or the leaver, from any component | A full queue, an unreadable packet or a refused message of those clients | Each cause is listed with the words that allow it, and only the broker may give it. |

The number of tries is an upper bound, since a host may refuse a webhook whose sender has given up. No lower bound is checked: a host keeps its count in memory, and reports once a minute.
A build that added 1,000 to each count passed the old checker, and fails this one. Sound builds passed three runs of 100 s with `--mqtt`.
A broker's report names only the latest cause of the drops that it counts, so an excused cause can still hide another of the same five seconds.

## Faults in the MQTT model

| How it showed | Cause | Now |
|---|---|---|
| `sim --mqtt --story full-body` failed 12 of 12 seeds. | The story's limit of 4 KiB leaves a queue 256 bytes. The refusals and drops were those that the manual states. | With MQTT the story fills 4 MiB. The clients still accept no refusal and no drop, and now meet a full Body. |
| `live-edits` and `slow-values` had their deploys rejected. | They edited the program from before the MQTT blocks were added. | They edit the one that is deployed. |
| Seed 227 lacked messages at the end. | A distant device had a window of 1, through which hundreds of unconfirmed messages came again. The model counted only new numbers as progress, and so took the window for stuck. | It counts the identifiers that are new on a connection. QoS 0, which needs no window, no longer counts. |

## A source that outran its effect

Once effects claimed one action at a time, `chaos --conditions 60ms` ended as `stuck`: its source read 40 times a second, and its effect rightly acted 13 times. Overloaded machines did the same on loopback, at 3 to 27 actions a second.
A slower source on delayed links (`e7d4042e`) lost: fewer faults then met an action under way, and overload still failed. So the source keeps its rate, and each effect still has 40 s to catch up.
A third effect has `claim_ahead`.

Asking only ten more actions of an effect that has not caught up (`6a00cb0f`) lost too. Its backlog, which holds the values from the faults, then went unjudged: on a busy machine, builds that stuck at number 750, skipped it, or took 2 s an action passed in six runs of six.

Now every effect must work off its whole backlog. It gets another 40 s for as long as it makes an action for every four saves of a client that saves one value after another, so the speed that is demanded follows the machine and the links.
Sound builds made 0.6 to 1.2 actions a save, at a load average of 180, on loopback and at 60 ms. `TestChaosCatchesTheMutantsOfEffects` plants a stuck, a skipping and a crawling effect. The price is a longer run where saves are slow.

A bug that slowed the saves too would still have passed, at up to 5 s an action. So the whole wait is also capped: 40 s, and for each action two round trips and a third of a second, which is the slowest pace that overloaded machines showed.

## Buffers that are read too late

Messages and entries are built in shared buffers, and passed on by reference. Code that reads one after giving it back still finds the right bytes until it is lent again, and on one loop the race detector sees nothing.
So builds with `-race` or `-tags spoil` overwrite each buffer as it is given back.

## A soak

At commit `d454f89`, `soak --seed 9002` on a busy 32-core machine had 90 faults and no
violation. Its largest host had 100, 85 and 83 MiB resident, and 35, 36 and 37 MiB on disk.
