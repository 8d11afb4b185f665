# After 32 more removals, a removed host was never told

**Found by** an independent tester (a model), among thousands of replacements.

**How it showed.** A holder is removed while it is off, and 32 other members are replaced before it starts. It then called running holders "out of reach", failed `health`, and kept its copy, from which `recover` gave the old state.

**Cause.** A view lists the keys of the last 32 removed members, who are let in to be told. Older ones were refused like strangers.

**Fix.** A host that is shut out already knocks, to prove that it has joined. It now knocks at every member that it knows, and states its id. A member that does not list it answers with the notice of removal, if someone with that id
or a later one was removed too long ago to be listed. That needs no new state, and holds after any number of removals.

| Option | Why it lost |
|---|---|
| List more keys, or all | Only moves the limit, or lets the view grow for ever. Every member is sent it, and saves it. |
| Tell any caller that is not listed, if the view is higher than the caller's | Our first plan. An old disk image gains height by running alone, and would tell the true holders to delete their copies. |
| Tell only a caller whose admission leads to a known key | Its inviters are forgotten too, and long chains lose their oldest links. |

**Cost.** A stranger who knows the full id of a Body with over 32 removals can learn its height and the hash of its last record, as a removed member always could.
A host can still be told only by a member that it knows. If all those have gone too, it stays out of reach, and `status` says to join it again.

**Test.** `TestAHostIsToldOfItsRemovalAfterManyMore`, on real hosts and in the simulator, and `TestWhyACallerIsNotListed`.
