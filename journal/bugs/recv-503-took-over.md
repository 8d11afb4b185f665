# `/v1/recv?after=` said that it had no effect after it had taken over

**Found by** an independent tester (a model), on the edges.

**How it showed.** A follower that had just gone deaf answered 503 without `unsure`. The opening had reached the leader, ended the present reader and acknowledged three values.

**Cause.** `Client.call` tried again after `unavailable`, and then returned the refusal, forgetting that an attempt had gone unanswered.

**Fix.** `call` keeps the doubt of every attempt, also when its context ends. A failure after an opening has been saved is `unsure` too.

**Cost.** None.

**Test.** `TestAnOpeningThatWentUnansweredStaysUnsure`.
