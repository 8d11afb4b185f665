# Acting on the world

**An effect claims what it will begin at once, or if it is repeatable as much as it does while four claims are saved. It acts within a lease that the claim records, and confirms. A living host closes its tenure, and what a lost one leaves is in doubt.**
MQTT's sessions have since been [rebuilt](mqtt.md).

A lamp cannot tell a repeat from a new command, so a host that dies between acting and confirming leaves a question that
no protocol answers. Effects therefore claim, act and confirm, and report what is left as in doubt. This page records the
choices made inside that scheme. Timings are from three hosts on loopback on a busy shared VM, and are rough.

## How much to claim

The rule below was once that of every effect. It [left values undone](bugs/untried-doubts.md), and now holds only with `repeatable` or `claim_ahead`.

A claim per value costs a commit per action. A large claim is fast, but everything in it is in doubt when the host is lost,
and each doubt is a chore for the owner.

The first rule claimed 100 ms of work, which seemed small beside the 1 s lease. It was the wrong yardstick: a fast receiver
filled the whole window, and a test with one pause and one kill left over a tenth of 2,000 values in doubt. A claim only has
to outlast the saving of the next, so the window is now the work that fits in four measured claim times.

| Window | In doubt of 2,000, three runs | `http` a second | repeatable `http` | `log` |
|---|---|---|---|---|
| 100 ms of work | 233, 233, 233 | 1,658 | 3,304 | 42,509 |
| Four claim times | 10, 14, 7 | 1,169 | 2,678 | 40,855 |

Rates are medians of three runs of `BenchmarkEffect`; doubts are from `TestBusyEffectRepeatsNothingAndAccountsForEverything`.
Up to 30% of the peak rate buys a twentieth of the doubts, and no household sends a thousand commands a second to one device.

Half the window is acted on while the other half is being claimed. Only one claim is in flight: a claim can also give values
back, and two could be saved in either order. Actions run in rounds off the loop, each checking the lease itself, because a
trip through the loop for each action would wait for the host's pacing.

## A distant device

An audit saw 1 to 3 of 30 actions a second at round trips of 250 ms. Its server was that far away too. On real processes the actions came exactly one
trip apart if repeatable (0.28 s), and two if not (0.57 s, with a connection each). Claims never held one up: order did, since only the answer shows that an action is over.

| Option | Why not |
|---|---|
| Pipelined HTTP/1.1 | Keeps the order, but small servers drop what follows the first request, and each of those would be in doubt. |
| Dial the next connection meanwhile | Twice the rate at most, and a server that closes the spare makes a doubt. |
| Overlap by default | "Off" could pass "on". |
| **`parallel = N`** | Chosen. Only the owner knows that order does not matter. |

With `parallel = 32` both kinds kept up with 30 a second, through four cuts.

An action that passes a refused one keeps its outcome in memory and stays claimed, so it is never repeated, and is in doubt if the host is lost.
When its tenure closes, the outcome is saved for the successor.

## The lease

Each claim records its lease: 200 ms and twice the time that a claim takes to save, so that a renewal arrives in time. It was a fixed second, which
every move of a busy effect waited out, and which at a distance had lapsed before the claim's answer came. The ledger keeps only the last claim's
lease, so each covers what is left of the one before, in case its own answer is lost. A slow action raises it to 1 s, to spare ten renewals a second.

The window was also capped at 250 ms of work and 128 values, whatever the link. Both now grow with the delay, and the window by 16 times a round:
doubling left an effect 4 s behind after 30 s at 500 values a second and commits of 1.2 s, and four times still took 5.8 s to catch up on real hosts 300 ms apart.
Counting the wait from the claim's time in the log would
save the time to notice the loss, but would rest on the Body's time, which a calendar can step. It was not done.

## Closing

At first every end of a tenure was treated as a loss. But most are edits, moves and failed probes, where the host lives and knows what it did. If its boot is
still in the plan, the tenure is now left *closing*: its claims stand, it may confirm, and its last word gives back the rest. Until then the ledger refuses the
successor's claims. A plan that loses the host turns the claims into doubts, and starts the successor afresh, to wait out the lease.
A member that restarts on a living host counts as lost: [leaving its closing to the next failed](bugs/remount-kills-action.md).

| Option | Why not |
|---|---|
| Drain before a deploy | A failed probe or a change of offers races with the drain, and a deploy would wait for a device. |
| Start the successor only once the old tenure has closed | Closing would then be a record of the chain, and a busy effect's moves would fill the history. |
| Put the values that were not begun back afterwards | They could only go to the end, behind later ones. |

With `parallel`, actions may have passed a value that is given back. Their outcomes, up to 512 KiB, go into the outbox's `Duty`, and the successor confirms them in
their turn, so nothing is repeated and answers keep their order. Larger answers go to `errors`.

## Settling after a pause

A woken host knows which values it acted on, and it is tempting to settle its whole last claim. But that claim may never have
been saved, in which case a successor may have claimed the same values, acted and died. "Not done" would then be false. So
the ledger applies a late report only to the doubts that carry its tenure. Answers in it go to `errors`, since later ones may be out.

## The same token on every attempt

The token first included the time at which the value was handed over, to tell apart components that reuse a name. Every test
passed, yet it was wrong: stored chunks merge and share one time, so a successor reading from disk could compute another
token. The epoch of the handing step never changes, and replaced it. The component's name in it was wrong too, and is now [the outbox's id](bugs/token-rename.md).

## HTTP's own retries

Go's transport sends a `GET`, or any request with an `Idempotency-Key`, a second time if a kept connection breaks before the
answer. Many devices switch on a `GET`. So only repeatable effects keep connections. The others dial for each request, which
halves their rate, and makes "no connection was made" a sound test for "it did not happen".

## One batch of readings in flight

The ledger takes a gap in a sender's numbers as loss. With two batches in flight, a refusal of the first and acceptance of the
second would lose readings that the host still holds. One batch, growing while the last is saved, carries 300,000 readings a
second, so nothing more was tried.

## MQTT

All hosts share one client identifier, so that the broker keeps messages during a move. The price is that a woken host that
redials evicts its successor. The client therefore never reconnects by itself, and a source starts only after a barrier has
been saved and the tenure is still in the view. A pause between that barrier and the dial can still evict the successor once;
it then starts again.
Sessions, repeats and losses are in [mqtt.md](mqtt.md).

## Rates of one component

These are from before the round was rebuilt. Three hosts on loopback, on a shared 32-core AMD EPYC VM with other work running, so these are rough.

    go test ./e2e/edge -run '^$' -bench 'Effect$|Source' -benchtime 10000x
    go test ./e2e/edge -run '^$' -bench Recovery -benchtime 20x

| One component | A second | Values in the run |
|---|---|---|
| `sensor`, lines of a command | 300,000 | 500,000 |
| `mqtt_in`, from one publisher that awaits each acknowledgement | 3,400 | 5,000 |
| `log` | 41,000 | 10,000 |
| `mqtt_out` | 3,300 | 5,000 |
| `http`, repeatable | 2,700 | 10,000 |
| `file` | 1,300 | 5,000 |
| `http` | 1,200 | 10,000 |
| `exec` | 520 | 5,000 |

## When a store fails

An action that is under way goes on when its host's store fails or comes back, and is listed as in doubt until it ends. It is cut short, as at a crash, unless the host reaches a leader again before a successor would act.
It has 0.9 s for that once the action has run for half a second, and otherwise at least 0.1 s. A Body's only holder has no such limit.
