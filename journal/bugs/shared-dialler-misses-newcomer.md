# A shared host that only dials out never met a later member

**Found by** an independent tester (a model), on real hosts over loopback, without mDNS.

**How it shows.** Host B has a Body of its own and runs with `--listen none`. It joins A's Body, and C joins after it, at a private address. B and C then meet only through A.
When A is killed, the two are a running majority and serve nothing. Under `5e5ee99` they go on. No value is lost.

It is reported beforehand. B's `health` fails with the trouble `barred` and names the command that mends it, and A's `status` says that the Body survives no loss.

**Cause.** Since [a later Body may not have its host dial any address](peers-bypass-network-rules.md), B dials a private address only if it was listed when B joined, or a member has called from it.
C was not listed, and cannot call a host that does not listen.

**A fix that was undone.** Commit `5a9c84e0` let a host greet a member at port 7447 of any address, since what listens there is likely another host.
That gave every tenant a way to send packets to each machine of the operator's network, at any time and unlisted. A way in is worse than a wait that is reported beforehand.

**A wrong guess.** This entry used to say that local discovery supplies the address on one network. The first test of that failed, 3 times of 3: `--listen none` turned mDNS off, so the one host that needed it never asked.

**Fix.** Such a host now asks by mDNS once a member is barred, and never answers. An answer comes from the operator's own network, and not from the tenant's word, so any port will do. `--mdns=false` still turns that off.

**Cost.** From then on, that host has the mDNS port open. The two meet up to 2 s later than by a dial.

**What no design can do.** Take two runs in which discovery finds nothing, as across a VPN. In one, C is a holder at `10.8.0.5:7447`. In the other, C runs at the tenant's home, on a machine to which the tenant has given that address, and in the operator's network the address is a printer's.
B has the same records in both, the same word from A, and the same messages from C by way of A. It cannot be called. The first run needs it to dial, and the second forbids that.
So it does not dial, and reports `barred` at once. The operator, who knows which run it is, answers with `bodyline allow network ADDRESS`.

**Tests.** `TestATenantsWordDoesNotOpenTheUsualPortOfAPrivateAddress` failed before the undoing. It also follows the advice, and then loses A. `TestASharedHostThatOnlyDialsOutDiscoversALaterMember` failed until such a host asked.
They replace two tests that required the dial without discovery, one of them marked to fail. Its wish contradicted `TestALaterBodyCannotHaveItsHostDialAnAddress`.
