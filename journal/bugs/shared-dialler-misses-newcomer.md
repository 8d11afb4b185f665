# A shared host that only dials out never meets a later member (open)

**Found by** an independent tester (a model), on real hosts over loopback, without mDNS.

**How it shows.** Host B has a Body of its own and runs with `--listen none`. It joins A's Body, and C joins after it, at a private address. B and C then meet only through A.
When A is killed, the two are a running majority and serve nothing. Under `5e5ee99` they go on. No value is lost.

It is reported beforehand. B's `health` fails with the trouble `barred` and names the command that mends it, and A's `status` says that the Body survives no loss.

**Cause.** Since [a later Body may not have its host dial any address](peers-bypass-network-rules.md), B dials a private address only if it was listed when B joined, or a member has called from it.
C was not listed, and cannot call a host that does not listen.

**Fix, for the usual port.** A host may now greet a member at port 7447 of any address. What listens there is another host, which takes greetings from strangers anyway, and the tenant is not told how a dial went unless the other end speaks another version.

**Why it stays for other ports.** B cannot be called, so it must send the first packet, and until then C's address looks just like that of a printer. B could take A's word for it, or first hear from C through A, but a tenant can arrange both.
Local discovery should supply the address on one network. Elsewhere, B's operator runs `bodyline allow network ADDRESS`.

**Test.** `TestASharedHostThatOnlyDialsOutMeetsALaterMemberAtTheUsualPort` failed before. `TestASharedHostThatOnlyDialsOutMeetsALaterMember` uses other ports, and is marked as a known bug.
