# A shared host that only dials out never meets a later member (open)

**Found by** an independent tester (a model), on real hosts over loopback, without mDNS.

**How it shows.** Host B has a Body of its own and runs with `--listen none`. It joins A's Body, and C joins after it, at a private address. B and C then meet only through A.
When A is killed, the two are a running majority and serve nothing. Under `5e5ee99` they go on. No value is lost.

It is reported beforehand. B's `health` fails with the trouble `barred` and names the command that mends it, and A's `status` says that the Body survives no loss.

**Cause.** Since [a later Body may not have its host dial any address](peers-bypass-network-rules.md), B dials a private address only if it was listed when B joined, or a member has called from it.
C was not listed, and cannot call a host that does not listen.

**Why it stays.** No fix was built. B could take A's word for C's address, but that is the Body's word, which is what the rule distrusts.
Local discovery should supply the address on one network. Elsewhere, B's operator runs `bodyline allow network ADDRESS`.

**Test.** `TestASharedHostThatOnlyDialsOutMeetsALaterMember` is marked as a known bug.
