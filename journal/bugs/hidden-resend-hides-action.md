# A request that was quietly sent twice counted as never done

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** A server carried out a `repeatable` action and hung up without an answer. It then answered 429 until the action expired, and `errors` did not say that it may have taken effect.

**Cause.** If a kept connection ends without an answer, Go's `net/http` sends the request again on a new one. Only the second answer was judged.

**Fix.** An attempt notices that it was given a second connection. A refusal after that says that the first request may have taken effect.

**What failed.** `ada8b489` also had a final refusal tried again. Another independent tester (a model) used a server that hangs up at each connection's second request, and one refused action then held up all later ones for good. Such a refusal now stays final.

**Cost.** A server that only closed an idle connection gets the same words.

**Test.** `TestARefusalAfterAHangUpOnAKeptConnectionLeavesTheActionUnsure`, which failed before.
