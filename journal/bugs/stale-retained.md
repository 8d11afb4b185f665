# A stale retained message counts again (open)

**Found by** the project's own reasoning, before any tester.

**How it showed.** A topic has a retained A and then a live, unretained B. The next move delivers A as new.

**Cause.** A retained message is compared with the last one heard, and a subscriber is not told whether a live message was retained.

**Fix.** None. `retained = "first"` avoids it.

**What failed.** Version 5 can keep the flag on live messages, but they then look like replayed ones. The plan was to subscribe without that option, take the
replay, and renew with it. In a trial, Mosquitto 2.0.11 kept a subscription's first setting through a renewal, both ways. With it always on, a live message that
equals the last could be dropped as a replay, which is a loss.

**Cost.** None.

**Test.** `TestAStaleRetainedMessageDoesNotCountAgain` is an expected failure.
