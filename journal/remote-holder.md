# A remote holder

**The decision.** An owner may invite one member that only keeps the log and votes. It is an ordinary holder to Raft, to roll calls and to the promises, and differs in what it is given and what it may ask.

## The problem

[Flags](sleepers.md) and [farewells](farewell.md) leave a power cut or a death at night, which only a third holder that stays on can mend. Most homes have none, and a co-op has machines.
But every member was an owner, so one co-op key would have owned thousands of homes.

## What it is

| | How |
|---|---|
| Seat | It stands in as a board does, after every member at home that stays on and before any sleeper. It never makes five, never holds alone, and keeps no copy without a seat. A Body has at most one, since two would be a majority. |
| Flags | It is never a sleeper. A cut uplink would otherwise give its seat to a laptop for three days. |
| Work | It is in no plan, so no plan waits for its stream. |
| Lead | It is *unwilling*. It must be able to win, since its log may be the longest, and then hands over. |
| Rights | Its key has no role, and its admissions and vouches count for nothing. The leader takes from its stream only what it says of itself: it knows every hashed credential from the log, so no caller that it names can be believed. |
| Clients | It serves none, and is in no list of contacts. A token that it was shown would be a token that it had. |
| Pace | While the home has a majority of its own, its round trip stretches no wait, and senders are not slowed for it. |

[A later entry](coop-machines.md) makes it cheap, and [another](blind-holder.md) blind.

It is trusted not to lie in Raft or about the view. Nothing here withstands a changed binary that wins an election.

## Options

| Option | Verdict |
|---|---|
| A witness that votes and has no data | It could read nothing, but a value would then be saved on one disk, against the second promise. |
| One with the log and no state | Its log can be the longest, and it could not lead to pass that on. |
| Leave it out of roll calls, so that a power cut needs no internet | An image at home and the remote holder could then go on past values that the original had saved with it. Not built. |
| **A farewell names the other holder at home** | Chosen. A clean reboot then needs no internet, and only a power cut does. |

## The price

Three hosts on loopback, with the third's messages delayed. Latency is that of 200 values sent one at a time through `bodyline send`, and a power cut is timed from the start of both hosts at home to a saved value, five times.

| Third holder | p50 and p99, both at home up | With one of them lost | Power cut: median, worst |
|---|---|---|---|
| At home | 2.4, 8.4 ms | 1.6, 10.2 ms | 0.09, 0.10 s |
| Remote, 20 ms round trip | 1.7, 7.9 ms | 22.3, 27.1 ms | 0.10, 0.12 s |
| Remote, 100 ms | 1.9, 8.1 ms | 102, 109 ms | 0.28, 0.30 s |

So a power cut costs about two round trips once the uplink is back, and all the time until it is, unless the owner vouches. The yearly model has the uplink return with the power, which flatters it by the minutes that a router takes to start.
In that model a server is down 1.28% of the time (1.13 to 1.35), and a server and a Pi 0.003%.
