# On a narrow link, one busy connection starved the others

**Found by** the simulator, in seed 227 of `narrow-large-state` at `be7b2876`.

**How it showed.** One output delivered nothing for a minute, though its input took values and another output kept flowing.

**Cause.** When a member's stream is full, the leader parks its feeds, and it woke them in the order in which they had stopped. The first filled the stream again, and so stopped first again.
While that one had values and credit, the others passed only values small enough to skip the queue. The test of turns had given each feed credit for just one value.

**Fix.** The feed that has gone longest without a value goes first. That run's worst recovery fell from over 60 s to 16.5 s.

**Cost.** The parked feeds are sorted each time that a full stream has room.

**Test.** `TestAFeedThatFillsTheStreamGoesBehindTheOthers`, which failed before.
