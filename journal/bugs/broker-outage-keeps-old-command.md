# A command that waited through a long outage entered as new

**Found by** an independent tester (a model), on the Body's broker.

**How it showed.** While the Body had no majority, a connected phone published UNLOCK, got no answer and hung up. The lock got it 80 s later, through an output whose `expiry` was 5 s.

**Cause.** A host keeps its clients' events until a leader takes them, and only a CONNECT had an age.

**Fix.** The host dates all its unsaved events. From version 5, it marks a message that is over 65 s old and whose connection has ended, and the broker drops and reports that. A hasty client's connection has the same limit.
A client that is still connected is still waiting for its answer, so its message counts. So does one above QoS 0 from a lasting session. A first version dropped those too, and the random test of faults showed its reports to be false, since such a client sends the message again.

**Cost.** After an outage of over a minute, the readings that devices sent before they gave up are dropped and reported, where they used to enter late.

**Test.** `TestALongOutageDropsOnlyTheOldMessagesOfClientsThatHaveGone`, which failed before.

## Shorter waits, a paused host and an unread goodbye

**Found by** another independent tester (a model).

| How the command still got through | Fix | Test, which failed before |
|---|---|---|
| An `expiry` counted from a message's saving, and so left out a wait of under 65 s. | A message that has waited at its host for a second or more says how long. It enters the program with that age, and its own MQTT expiry counts it too. | `TestACommandsWaitForALeaderCountsTowardsItsExpiry` |
| A lone host that was paused dated a message by when it read it. | After a gap of a second between a client's messages, the host asks the kernel when the last byte came. | `TestACommandsWaitAtAPausedHostCountsTowardsItsExpiry` |
| A host did not see that a client had gone if over 64 KiB lay before its goodbye. | It asks the kernel that too. | `TestAnOldCommandIsDroppedThoughItsHostHasYetToReadTheGoodbye` |

Only the age changes. The message keeps the place and the time of its saving, since timers may already have fired for later times. With its true time, a `held` could fire between an "open" and the "shut" that followed at once.

**Cost.** All this needs version 5. A client that publishes less often than once a second costs one more system call for each message.
A `delay` or `debounce` that such a message starts ends late by the wait, and an `expiry` behind it counts that.

**Still open.** The kernel dates only a connection's last byte. So a message that lay unread counts as no older than the client's last packet, such as a ping, and on macOS, which dates none, as new.
The same goes for one that the client's own kernel had yet to send, or that was on its way to a leader when that was paused.
`TestALaterPacketDoesNotMakeAnUnreadCommandNew` is marked to fail. The kernel's timestamps for single segments were not tried, since it joins small segments and then keeps only the later time.

## Credit, histories and memory

An independent tester (a model), on recent fixes, found three faults in that fix, commit bc5d8829.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| Behind ten cameras' pictures, an old UNLOCK was carried out, while the LOCK after it expired. | A message got its age before it waited for its host's credit. | That wait is added. | `TestACommandsWaitBehindOtherClientsCountsTowardsItsExpiry` |
| After a cut of 3 s, one meter's history was out of order. | A history dated each message by its wait, which is measured only roughly. | It takes the time of the saving again. | `TestAHistoryDatesAReadingThatWaitedAtItsHostByItsEntry` |
| A million late messages from 200 clients took a host to over 300 MiB, against 73. | Each change of age began a chunk. | Such messages share a chunk, with an origin each. | `TestLateMessagesShareChunksAndKeepTheirOwnAges` |

**Cost.** A message that waits a second for credit in a flood now counts that toward an `expiry` too.
Those million messages still took a host to between 113 and 139 MiB in seven runs, and to 195 in an eighth. We keep their ages all the same, since an old command would otherwise be carried out.

**Still open.** A value has only one age. Behind both a join and a block that may have timers, a history needs that to date a value which was overtaken, and so also counts the wait at the host. A second age in each origin has not been tried.
`TestAHistoryBehindAJoinAndATimerDatesSuchAReadingByItsEntry` is marked to fail.
