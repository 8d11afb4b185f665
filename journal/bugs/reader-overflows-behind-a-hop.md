# A reading subscriber lost its session to a backlog that came through the broker

**Found by** `TestAFullBodyLosesNothingInALoopThatEndsByItself`, which failed in 1 of 783 loaded runs, and as often at `78350ae1`.

**How it showed.** A full Body worked off its readings through one topic of its own broker, and then to a lamp. The lamp was reading, but got "quota exceeded", and the rest of its answers were dropped with a report.

**Cause.** A reader may borrow room for a backlog, and an output that works one off waits for it. A value counted as such if it was a second old, or its output had already waited for that reader's own part.
But a value that passes the broker is new at the next input, and the way there was noted only once that input was full. So the last output took the backlog for live traffic.
That does no harm while the Body is full and another rule makes the output wait. But as it drains, the Body stays for a while between seven eighths of its limit and the limit. There it has no room to lend, and no output waits.

With a limit of 2 MiB that band is 256 KiB wide, and the test nearly always got past it. With 32 MiB it failed in three runs of three, in one of them at 29 MiB, after 176 answers.
That is a bug of its own, but probably not the rare failure, which is [below](#two-more-causes).

**A wrong guess.** We first suspected a measurement that lagged behind the broker, while the Body was full.

**Fix.** While there is no room to lend, an input that is given a backlog passes that fact on to the outputs behind it. And an output counts as working off a backlog as soon as that fills the Body, without first having to wait.

| Option | Why not |
|---|---|
| Always wait for a subscriber that reads | One slow device would hold up live commands for all others. |
| Let a value keep its age through the broker | Its `expiry` at the next output would change its meaning. |
| Note every way through the broker among those to full inputs | Those also decide what counts as a loop. |

**Cost.** In a full Body, each message of an output that is not draining takes a walk through the program. Behind such an input, an output waits for a slow reader until the Body has room to lend again.

**Test.** `TestAnOutputWaitsForAReaderThoughItsBacklogComesThroughTheBroker`, which failed before.

## Two more causes

That fix, commit "Follow a backlog through the broker to the outputs behind it", failed its own test in four loaded runs of about a dozen. The older test now failed too, in about one loaded run of 25.

- **The message that crossed the bound.** A trace of five failures showed the Body 2 to 10 KiB past what a backlog may borrow, with messages of 12 KiB. The output asked whether the reader had room, the message was stored, and its copy then found none. So nothing waited, and the session ended.
  The answer is now worked out once for each message. The release asks twice as well, so this is the likely cause of the rare failure.
- **Room that came and went.** By reading, a moment with room to lend made the broker forget that values on their way were a backlog, and what a reader borrowed in that moment was taken back later.
  An output now counts its values as a backlog for as long as relayed ones can look new, and a reader's loan counts as one whenever it is.

After both, the older test passed 95 loaded runs, and the new one 4, besides 11 with only the second fix.

**A mistake.** Three trials seemed to refute the first cause. They had run a test binary from before the change, which is also its own host.

**Leads.** An independent reviewer (a model) read the fix and saw two risks, which nobody has tried. In a loop through the broker, each message renews `relayedUntil`, so live traffic might count as a backlog for good, and a slow subscriber could then fill the Body. And `hasBacklog` is now set even while there is room, so one old message might keep a slow reader's loan from being taken back.
