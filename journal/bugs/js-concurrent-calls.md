# Three calls at once kept the JavaScript client at a sleeping member

**Found by** an independent tester (a model), on the clients.

**How it showed.** All three failed after 30 s, having tried only the paused member.

**Cause.** Each failed call turned one shared list, so three turned it full circle. The Python client did the same.

**Fix.** Each call goes round the members by itself, from the one last tried. Every member's first address comes before any second.

**Test.** `TestTheJavaScriptClientMovesOnWithManyCallsAtOnce`, which failed before.
