# The Python and JavaScript clients gave up at one member

**Found by** an independent tester (a model), on the clients.

**How it showed.** With a good token, every call was `Refused` while the first member was removed, cut off since before the token, or out of streams.

**Cause.** One member's refusal was taken as final.

**Fix.** A refusal is final once a second member gives it too, or a round finds no other that answers. A denial always takes a second, as in the Go client. If an earlier attempt may have saved values, the error says so.

**Cost.** A bad value is sent to two members.

**Test.** `TestTheExampleClientsMoveOnFromAnyOneMember`, which failed before.
