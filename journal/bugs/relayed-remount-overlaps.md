# Behind a relay, a failed store lets the next action overtake the running one

**Found by** an independent tester (a model), on the latest fixes.

**How it shows.** Two of three holders only dial out. The store of one fails during a command, and the device sees begin 1, begin 2, end 2, end 1. Before [the fix for remounts](remount-kills-action.md), the first command was killed instead. 7 of 7 runs.
Also, if a store fails while its host is stopping, the next action elsewhere begins after 6 s and not 1, and the member may panic on a nil view in `awaitsPlan`.

**Cause.** By reading: the farewell does not get through a tunnel before the endpoint closes. In the second case it outlasts the host that sent it.

**Fix.** The fix for remounts is undone, and with it the farewell, the wait for it and `awaitsPlan`. An action stops with its member, whatever messages are lost.
Sending the farewell more surely would only have made the overlap rarer.

**Cost.** [The older bug](remount-kills-action.md) was back, until a fix that needs no farewell. It does what a crash does, and is reported as a doubt, while this one left a device in the wrong state.
The protocol is 6, since a host that still counted on its farewell would be overtaken.

**Test.** `TestAStoreThatFailsBehindARelayLeavesNoActionBesideTheNext`, which failed before.
