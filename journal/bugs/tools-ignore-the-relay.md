# `upgrade`, `remove` and `status` ignored a working relay

**Found by** an independent tester (a model).

**How it showed.** A server listened, and the other members only dialled out and met at a relay. `upgrade` never took the server, `remove` refused it, and `status` said that the majority would stop without it. Yet after a kill, values were saved at once.

**Cause.** `Links` held that two members without addresses never meet. [An earlier fix](reports-that-misled.md) had added an exception for one of its four users, from the asking host's own line to the relay.

**Fix.** `Links` counts a relay as an address of every member, and that exception is gone. No host need judge the relay: members that it fails to join use a tunnel, and announce that, as they do when an address fails.

**Test.** `TestTheOnlyListenerCanBeSparedWhileARelayJoinsTheOthers` failed before. It also stops the relay, and expects the refusal then.
