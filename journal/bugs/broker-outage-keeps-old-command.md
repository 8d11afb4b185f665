# A command that waited through a long outage entered as new

**Found by** an independent tester (a model), on the Body's broker.

**How it showed.** While the Body had no majority, a connected phone published UNLOCK, got no answer and hung up. The lock got it 80 s later, through an output whose `expiry` was 5 s.

**Cause.** A host keeps its clients' events until a leader takes them, and only a CONNECT had an age.

**Fix.** The host dates all its unsaved events. From version 5, it marks a message that is over 65 s old and whose connection has ended, and the broker drops and reports that. A hasty client's connection has the same limit.
A client that is still connected is still waiting for its answer, so its message counts. So does one above QoS 0 from a lasting session. A first version dropped those too, and the random test of faults showed its reports to be false, since such a client sends the message again.

Giving the message its true time was not built. Timers may already have fired for later times when it arrives, so it would need an age apart from its place in the order.

**Cost.** After an outage of over a minute, the readings that devices sent before they gave up are dropped and reported, where they used to enter late.

**What is left.** An `expiry` counts from a message's saving, so it leaves out a shorter wait for a leader. `TestACommandsWaitForALeaderCountsTowardsItsExpiry` is marked to fail.

**Test.** `TestALongOutageDropsOnlyTheOldMessagesOfClientsThatHaveGone`, which failed before.

**Still open.** Another independent tester (a model) got the command through in two ways. A lone host that was paused dates a message by when it reads it. And a host does not see that a client has gone if over 64 KiB lie before its goodbye. No fix has been tried.
`TestAnOldCommandIsDroppedThoughItsHostHasYetToReadTheGoodbye` is marked to fail.
