# A leader whose links flap is replaced late

**Found by** the simulator, and left open in the last round. **It is still open.**

**How it shows.** New values wait 5 to 7 s: in 7 of 3,000 runs of `near-flapping`, and 35 of 1,000 of `far-flapping`.

**Cause.** Each gap in the flapping lets a little through, so no session ends, and the leader is neither deaf nor wedged for long enough. Once it resigns, that news must cross the same links.

**Fixed on the way.** The leader's patience with silent holders grew with the age of an unanswered probe, which the silence itself lengthens. It now goes by trips that have been timed.
`unheard-leader` failed in 9 of 600 seeds, and now in none.

| Tried | Near, of 3,000 | Far, of 1,000 | Why it was not kept |
|---|---|---|---|
| Add up silences of over 250 ms and one and a half trips, and resign at 0.5 s | 5 | 35 | Little gain |
| The same for silences of over 125 ms and a trip | 3 | 35 | Busy holders are silent for that long |
| Resign after 1 s of stalled commits at any distance, though no session broke | 1 | 35 | A full link or a busy host stalls commits too, and another leader does not cure that |

Nothing that the leader does moves the far figure. The followers would have to give it up by themselves, which was not built.

**Test.** `TestKnownMisses`, as an expected failure.
