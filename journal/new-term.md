# A new term after a reboot

**The decision.** A rebooted holder that cannot hear from every other holder takes two rounds to be cleared. In the first it collects the others' terms, and names one above them all.
In the second, each saves that term and then says where its log ends. Only the second answers clear the holder and set its vote guard.
The code is `internal/core/restart/rollcall.go`, and [the rules for disks](disk-rules.md) explain roll calls, marks and vote guards.

## The problem

[Five holders and one image lost a saved value](bugs/five-holders-one-image.md). A leader that had not answered the roll call still counted an acknowledgement that the restored disk had forgotten.
After the second round that leader can finish no majority, because each would need a holder that has left its term.

## What the model added

The rule was first searched with elections and roll calls as single steps, and looked complete. `internal/lab/model/five.go` makes each vote, acknowledgement and answer a step of its own.
With that, the new term alone is not enough. The search finds a bad state with any one of these rules off.

| Rule | Without it |
|---|---|
| `NewTerm` | The loss above. |
| `SaveTerm` | A holder answers again and then acknowledges for the old leader. |
| `SecondLogs` | The value reaches a holder between its two answers. |
| `LongestLog`: with one round, the vote guard is the longest log of all | The leader commits with the forgotten acknowledgement, restarts before it has saved its mark of that disk, and answers last. The three shorter logs then set the guard. |
| `HighestTerm`: the holder joins in the highest term of those who answered | Its original helped to depose a leader, and the image acknowledges for that leader again. |
| `DistrustVotes`: a candidate that hears of a voter's new boot gives up its campaign | The original's vote is counted for one candidate, the image votes for another, and both win the term. |

The last cannot be mended by any choice of term, since a candidate that has not answered may be in any term. It rests on the order of messages instead: a holder that has answered
greets all others with the new boot's mark, in the lane that its votes take too.

With all the rules, two terms and one log position, no state is bad: 2,126,463 with an image, and 14,211,599 with a clone (`go test ./internal/lab/model -run Five -deep -v`).
The model has no changes of holders or snapshots, and only one disk is in doubt. Those are left to the simulator.

## Options

| Option | Verdict |
|---|---|
| Wait for all four others | Five holders would then survive fewer absences than three. |
| Always take two rounds | Every reboot would cost an election, also among three holders, where the first round is always complete. |
| Begin the second round as soon as three have answered | The fourth usually answers within a dial, so nearly every reboot would cost an election. |
| **Wait 0.65 s and two round trips for the rest, but only while there is a leader or they are connected** | Chosen. The timer decides only when to ask, and never what is accepted. |
| No new term: a leader that hears of a new boot discounts that replica, as a candidate does | Not built or searched. It would spare the election, but every commit would then rest on a greeting having arrived first. A term is in each message, and Raft checks it. |

## Cost

A reboot while another holder is away costs one election, and one more round trip and sync. That applies to five holders, and to a standby beside three. Holders that number three never pay it.
In 200 seeds of each story, the simulator shows no change in recovery:

| Story | Median and p99 before | After |
|---|---|---|
| `power-cuts` | 74 ms, 483 ms | 72 ms, 423 ms |
| `saved-then-dark` | 40 ms, 1,279 ms | 39 ms, 1,263 ms |

## Wrong guesses

**That a roll call which everyone answers needs nothing new.** `LongestLog` and `HighestTerm` both concern that case. The first came from reasoning, and the second only from the search.

**That passing marks on at second hand bore on no promise.** It does now, through `DistrustVotes`.
