# A request that was quietly sent twice counted as never done

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** A server carried out a `repeatable` action and hung up without an answer. It then answered 429 until the action expired, and `errors` did not say that it may have taken effect.

**Cause.** If a kept connection ends without an answer, Go's `net/http` sends the request again on a new one. Only the second answer was judged.

**Fix.** An attempt notices that it was given a second connection. A refusal after that leaves the action unsure, like any request without an answer.

**Cost.** A server that closes an idle connection just as a request leaves, and then refuses that for good, gets it once more.

**Test.** `TestARefusalAfterAHangUpOnAKeptConnectionLeavesTheActionUnsure`, which failed before.
