# One holder or three

**The decision.** A join that would make the Body seat or await a sleeper is refused until the owner has chosen `one` or `three`. Under `one`, the Body has a single voter while fewer than three members stay on.

## The problem

A lone server is down 0.15% of a modelled year. Joining two laptops made that 70.9%, since the three became holders, and joining one made it 4.8%, since a rebooted holder waits for its standby.
`join` said so afterwards. The only remedy, `--hold=false`, also gave up the laptop's copy.

No default can mend this. Suppose that the server saves a value while every other disk sleeps. Only its disk has the value, so that disk's death or old image loses it.
So either the Body does not save then, or one disk can lose saved values. Only the owner can weigh the two.
An independent reviewer (a model) tried waking a laptop for each save, which a closed one away from home defeats. It found that the question left out one price of `one`, that an old image can run beside the Body, which it now names.

## What it is

| Question | Answer | Why |
|---|---|---|
| Who is asked? | A joiner with a battery, if it would be the lone holder's standby or the third member that may hold | Any other join changes no seat for the worse, or is of a machine that stays on. Bodies that have seated sleepers keep them. |
| Who checks? | The leader, against its unsaved view | Two joins at once must not both pass as the second member. The judge only records the answer, so the question can change. |
| When is the joiner a sleeper? | From its join's record | Its first greeting would be too late for the next join. |
| What does `--holders` do if nothing is asked? | Nothing | A script that joins a tenth laptop must not undo the owner's choice. |
| Whom does a reboot await under `one`? | Standbys at home that stay on | That costs no night, and they would be the first new holders, so they can still expose an image. |
| How old is the other copy? | The plan dates the standbys' absences under `one` | The leader's memory would make every copy fresh again at a reboot. Without a leader, a standby gives only the time of its own last record. It first called its copy current then, as an independent tester (a model) found. |

## Options that lost

| Option | Verdict |
|---|---|
| `one` as the silent default | It would weaken the promise on disks without a word. |
| Two voters, the server and a co-op | 0.34% down in the model, but the death of either would end the Body. |
| Under `one`, keep three seats once they exist | A tablet whose battery is not recognised is seated as a machine that stays on, and would then stop the house every night against the choice. The price of the simple rule is that a long absence of one of three boards leaves one voter for three days. |
| Hand `ChooseVoters` only a smaller count | In the simulator, with the server off when the owner chose, the two laptops gave the only seat to one of themselves. A change to or from one seat now waits for members that stay on. |

## What it does not catch

A machine that sleeps without a battery is known only once it has slept. And a machine that stays on is never refused, although it may be the third member that seats an earlier laptop without `storage`. `join` and `status` state the risk in both cases.

## Evidence

`bodylab year` plays the product's own choice of holders. It charges 3 s for a fetch from the remote holder after each outage, and has the uplink return 3 minutes after the power. These are percent of the time down, as the mean and range of four schedules.

| Stays on | `three` | `three`, with a remote holder | `one` (`--one-holder`) |
|---|---|---|---|
| A server | 70.9 (70.8 to 71.0) | 1.275 (1.13 to 1.35) | 0.147 (0.12 to 0.17), with or without a remote holder |
| A server and a Pi | 1.54 (1.32 to 1.75) | 0.005 (0.003 to 0.008) | 0.147 |
| None of five, which each leave every five minutes (`--churn`) | 4.60 (4.39 to 4.73) | 0.98 (0.85 to 1.10) | |

The model recovers a dead lone holder when its replacement comes, after two days, and does not count what that loses. No schedule was measured in a home.

None of the model's stories had a remote holder at first, and nothing could play them again. Seven now have one, of which two were drawn at random. `go test ./e2e/coop -run YearlyModel -year-stories -parallel 30 -timeout 20m` plays all 24 on real hosts, which answered every question as the model does. The questions are seconds apart, so they do not check the 3 s of a fetch.

Five stories run in the simulator under all its checkers (`go test ./internal/lab/sim -run 'Seat|ChoiceOfHolders' -seat-seeds 20`), and `e2e/holders/choice_test.go` has the join and the night on real hosts.
