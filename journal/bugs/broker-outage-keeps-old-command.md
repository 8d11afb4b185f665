# A command that waited through a long outage entered as new

**Found by** an independent tester (a model), on the Body's broker. The fields and the trail that date repeats below have since given way to [one date](../one-date-for-repeats.md).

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

## A doubtful age counts as old

The kernel dates only a connection's last byte, which gives the *least* age. So a ping renewed a command that lay unread, and on macOS, which dates none, everything was new. Nothing dated a message on its way to a paused leader either.

**Fix.** The host no longer asks the kernel how old a message is. It records when it was not reading, and takes the greatest age that this allows.

| Where it waited | What is recorded | Test, which failed before |
|---|---|---|
| Unread, at a paused host | The gap in the host's pulse. It counts for all that is read until a check comes on time, since the loop has then been through its sockets. | `TestALaterPacketDoesNotMakeAnUnreadCommandNew` |
| Unread, while its connection had no credit | Each stop of the reader of a second or more. Stops add up until the socket is found empty between two packets. | `TestALaterPacketDoesNotRenewACommandThatAHostWithoutALeaderLeftUnread` |
| On the way to the leader, or in its inbox | From version 6, each wave says when it left, by the steady time that members share. | `TestACommandsWaitOnItsWayToAPausedLeaderCountsTowardsItsExpiry` |
| An HTTP request at a paused host | The same gap, back to the host's last answer on that connection. | `TestLaterBytesDoNotRenewARequestThatWaitedOutAPause` |

| Option | Why not, on paper |
|---|---|
| The time since the socket was last empty | A flood that is only paced would grow older without end, and its tail would be dropped when its client hung up. |
| Marking the kernel's queue, to date each stretch of bytes | A command behind a large picture is still in the client's kernel when the host wakes, and would be new. |
| The kernel's timestamps for single segments | It joins small segments, and then keeps only the later time. |
| Having the leader notice its own pause | That misses a cut, and a wait for the holders' disks. |

**Wrong guesses.** The first test of the paused leader passed without the fix. The other host had hung up its stream, and the leader read that in the same turn as the wave, and threw the wave away. The bug needs the hang-up to be late too.
The first test of HTTP passed too, because bytes that stream in as the host wakes are still dated before its return.

**Cost.** A message that comes within 0.75 s after a pause, on a connection from before it, counts as old. It can expire, with a report. One test's own last message did.
A message that passes its own MQTT expiry on the way to the broker is now reported too, since its age is only an upper bound. A sparse client no longer costs a system call for each message.

A wait on the client's side of the link stays unseen, as when a sleeping host's kernel takes nothing. MQTT gives a message no date, so those bytes equal a later message's.

## Short stalls added up

**Found by** an independent tester (a model). A host stalled for 1.1 s at a time, and ran for 0.2 s between. Of 15 commands that were each acknowledged within 10 ms, 12 expired, the last after "19.75s".

**Cause.** A gap lasted until a check came on time. Checks are half a second apart, so none did, and a quiet connection's message counted from the first stall. An HTTP request on a kept connection is dated by the same pulse.

**Fix.** The pulse looks again 40 ms after each gap, which is the watchdog's measure of a starved process. If the host has run until then, the next gap counts from there. A message is so aged by one stall and what follows it, and stalls add up only if the host had no time between them.

| Option | Why not, on paper |
|---|---|
| Ending the gap at that second look | A request's last bytes, or a reader off the loop, may come later than that, and an old command would be new. |
| A date from the loop for each socket | It would be exact if only the process had stopped. A frozen machine is handed its queued packets as it wakes, perhaps after that look. And WebSockets, HTTP and new connections are not read on the loop. |

**Tests.** `TestShortStallsDoNotAddUpToExpireAFreshCommand` failed before. `TestGapsAddUpOnlyIfTheHostHasNotRunBetweenThem` guards the other side.

## A command that was sent again

**Found by** the same tester. A host was paused for 12 s, so the broker gave it up, and it closed its connections unread. The client sent UNLOCK again, which passed an `expiry` of 2 s.

**Fix.** From version 6, a session stores when the broker lost its host. A message that the client's next connection marks as a repeat counts from then, in whole seconds. The first unmarked one above QoS 0 ends that.

When the host was last *heard* would give the greatest age. But that is stored only with the host's traffic, so in a quiet home each quick failover would expire the command that it interrupted.

**Cost.** A client that is slow to notice a dead host may send a fresh command into the dead connection. Its repeat counts as old, and can expire, with a report.
The time that the broker took to notice the loss is not counted. If an election comes before the broker gives the host up, the count starts there.

**Test.** `TestACommandThatIsSentAgainAfterItsHostWasLostKeepsItsAge` failed before.

### After an outage, or a broken link

That fix left out the time before an election, and a repeat counted as new if only the client's own link had broken.

**Fix.** One rule now covers all three. A repeat counts from the last moment at which its client is known to have had nothing unanswered.

| The last connection ended | That moment | Test, which failed before |
|---|---|---|
| At a live host | The arrival of the last packet before which the host owed no answer. The host says how long ago that was, and the wait for a leader is added, as for a message. | `TestACommandThatIsSentAgainAfterItsOwnLinkBrokeKeepsItsAge` |
| With its host, while the Body had no leader | When a member last had a leader, which a new leader already works out for its timers. If none stayed up, it is the log's last entry. It is stored with the listener's absence, so further elections keep it. | `TestACommandThatIsSentAgainAfterAnOutageOfAllKeepsItsAge` |

A connection that fails within a second of its CONNACK keeps the earlier date, since it may not have got through its repeats. After an outage that no calendar has timed, a repeat counts as a year old.

Dating by the last *packet* was wrong on paper: a client pings while its command waits for a leader, and the repeat would then be newer than its original.

**What no design can do.** In one run the link breaks just after a ping, the client sends UNLOCK at once, and it notices 50 s later. In another it sends UNLOCK after those 50 s, and notices at once.
The broker gets the same bytes at the same times in both, since MQTT gives a message no date. With an `expiry` of 5 s it must drop the first, so it drops both, and reports that.
An independent reviewer (a model) tried packet numbers and TCP's timestamps. The first are the client's to choose, and the second date only the new connection.

An independent tester (a model) proposed to date a repeat by an orderly close, since a FIN that comes in order shows that nothing lay in that link. An answered TCP keep-alive would show the same.
But either speaks only for the last hop, and the host cannot see whether a proxy is in front of it, as Docker's or one for TLS often is. A proxy that has lost UNLOCK closes in order too.
`TestAnOrderlyCloseDoesNotRenewACommandThatAProxyLost` gives the host the same bytes as that tester's quiet client did. With dating by the FIN planted, the lock got a command that was 8 s old.
To excuse that as a wait on the client's side would be no better for users: DUP says that the message was sent before, so after an orderly close it was lost beyond that hop, or its answer was.

**Cost.** So a fresh repeat can expire after a short break in Wi-Fi, if the `expiry` is shorter than the client's silence before it. The release carried it out, and the old one too.
If every member of an idle Body crashes, the repeat counts from its last write. A write every few seconds would narrow that, but would wear a card out for this one case.

A clean session's client may repeat nothing, and the broker keeps nothing by which to date it if it does.

### A broken link and then a lost host

If a client's link broke and its host was lost before it noticed, the repeat counted from that loss. Only the host had seen the client's pings.

**Fix.** The broker goes by what it knows itself. The client was there at its last new message above QoS 0, whose time the session now stores, at most once a second and in a step that is made anyway.
It was also there one and a half keep-alives before the host was lost, or the host would have ended the connection. The later of the two counts.

| Option | Why not, on paper |
|---|---|
| The host tells the leader of each client that falls silent | It is exact, but costs an idle home two writes for every ping. |
| The host tells the leader, which only remembers it | The lost host is often the leader. |
| The last message alone | A phone that had only pinged all day would have a fresh repeat count as a day old. |

**Cost.** A command that a failover interrupts counts as up to one and a half keep-alives old, if its client had been quiet. With a shorter `expiry` it is dropped, and reported.
An exact record would spare only those whose last ping was within the `expiry`.

**Tests.** `TestACommandThatIsSentAgainAfterItsLinkBrokeAndThenItsHostWasLostKeepsItsAge`, `TestARepeatCountsFromBeforeItsHostWasLost` and `TestARepeatIsNoOlderThanItsClientsKeepAliveAllows` failed before.
`TestARepeatCountsFromBeforeEveryTimeWithoutALeader` had asserted the bug: its phone was silent for an hour, and its repeat was to count from the outage. That phone now speaks just before.

### At version 5

Every repeat counted as new, since none of those dates may be stored or sent.

**Fix.** The leader keeps the last message's time in memory, and a repeat that only an earlier leader could date counts as a year old, unless the session has had only one connection, whose start version 5 stores.
An independent tester (a model) saw a command of 2 s so outlast an `expiry` of a day, and we then went by the start of any last connection. But that may have been too short to carry the repeat: seed 56 of `bodylab sim --mqtt --story chaos` took 16 s for 2. A reported expiry is the lesser harm.
The host marks a repeat at QoS 1 with the event that version 5 has for QoS 2.
It then takes the mark back, which a leader of `3b4e5495` would keep for a later message. The simulator's checker of ages now runs at version 5 too.

**Cost.** Until the version rises, most repeats after an election outlast any `expiry`, and are reported.

**Tests.** `TestARepeatAtVersion5CountsFromItsClientsLastMessage` and `TestARepeatThatOnlyAnEarlierLeaderCouldDateCountsAsOld` failed before. `TestARepeatAmidAnUpgradeKeepsItsAge` runs beside a host of the release.

A host that still runs `3b4e5495` drops the mark, and such a leader dates no repeat. Only their upgrade mends that.

## Credit, histories and memory

An independent tester (a model), on recent fixes, found three faults in that fix, commit bc5d8829.

| How it showed | Cause | Fix | Test, which failed before |
|---|---|---|---|
| Behind ten cameras' pictures, an old UNLOCK was carried out, while the LOCK after it expired. | A message got its age before it waited for its host's credit. | That wait is added. | `TestACommandsWaitBehindOtherClientsCountsTowardsItsExpiry` |
| After a cut of 3 s, one meter's history was out of order. | A history dated each message by its wait, which is measured only roughly. | It takes the time of the saving again. | `TestAHistoryDatesAReadingThatWaitedAtItsHostByItsEntry` |
| A million late messages from 200 clients took a host to over 300 MiB, against 73. | Each change of age began a chunk. | Such messages share a chunk, with an origin each. | `TestLateMessagesShareChunksAndKeepTheirOwnAges` |

**Cost.** A message that waits a second for credit in a flood now counts that toward an `expiry` too.
Those million messages still took a host to between 113 and 139 MiB in seven runs, and to 195 in an eighth. We keep their ages all the same, since an old command would otherwise be carried out.

**A history behind a join and a timer** still counted the wait at the host, since it needed the age to date a value that was overtaken. [A birth](../births.md) now keeps that wait apart.
`TestAHistoryBehindAJoinAndATimerDatesSuchAReadingByItsEntry` failed before.

## A checker in the simulator

Only single tests on real hosts had checked these ages. Two simulated phones now retain messages with a long expiry, one at QoS 0 and one that repeats at QoS 1, and read them back on later connections.
What is left of the expiry is the broker's own idea of their age, and must not be over 5 s short of the truth. Ages across an outage of all hosts are not judged, since the simulated calendars lie.

Judging by when a message *arrives* was the other option, but a paused subscriber would then have looked like a fault.

Two planted faults show that it works. Of eight seeds of `split-2-2`, five caught a broker that takes repeats for new, and three one that ignores the wait on its way.
`long-pause` was tried first, and missed the second in 80 seeds, because a paused host is given up before it passes anything on.

### A repeat of a repeat

**Found by** the simulator's checker of ages, in seed 39 of that story, at version 6. A repeat reached the broker 10 s old, and its connection ended before the client had the answer. Its second repeat counted as half a second old.

**Cause.** A connection that had lasted a second was taken to have settled its predecessor's repeats. **Fix.** The session records when it last carried one, and that second counts from then.

Commit `8681a31c` kept the date until the client sent something new, which needs no such second. But a command that followed a later ping then expired, and `TestACommandThatIsSentAgainAfterItsOwnLinkBrokeKeepsItsAge` failed.
So a client whose pings still arrive a second after an answer that it never got is dated too late. Its link would have to be broken in one direction only.
That second was a threshold, and an independent tester (a model) broke it with a command that was 200 s old. The next section removes it.

**Tests.** `TestARepeatOfARepeatCountsFromItsFirstSending` and `TestARepeatAtVersion5MayBeFromBeforeItsLastConnection` failed before.

### An answer that was written and never heard

**Cause.** A host took an answer that it had written for one that the client had heard. On a link that works only toward the broker, the client's later packets then renewed the date.
We first meant to record only repeats. But the same happens to a first sending: UNLOCK is carried out, its answer is lost, a ping arrives 30 s later, and the repeat unlocks the door again as if it were new.

**Fix.** A lasting session stores a trail of its last 1,024 messages above QoS 0, each with its identifier, a digest and its date. A repeat that is in the trail keeps that date.
Repeats that follow it keep that date too, on later connections as well, until a connection ends after something new, or the client uses the last identifier for another message. The trail is dropped once a connection has got past its start without a message above QoS 0.

| Option | Why not |
|---|---|
| Record only the repeats, in the session's terms | It was built first, and passed the marked test. It does nothing for a first sending. |
| Date only what the trail has | A repeat that was lost behind another was never seen, and would count as new. |
| The host asks TCP which answers were acknowledged | On paper, that speaks only for the last hop, and is lost with the host. |
| Ranges of identifiers in place of digests | On paper, a client that draws its identifiers at random would have every fresh repeat expire. |
| A key for each of the 65,535 identifiers | On paper, it costs a write for each message and megabytes for each session. |

**Cost.** A lasting session's progress is now stored in each step in which it publishes above QoS 0, and not once a second, with up to 15 entries of about 12 bytes. Its trail takes up to 14 KB.
If two commands in a row are interrupted, with no new message between them, the second counts from the first, since it may have been lost behind it. If it expires, that is reported.

**Limits.** 1,024 is the broker's Receive Maximum. MQTT 3.1.1 cannot be told of it, so such a client must keep to it by itself. At version 5 the trail is only in the leader's memory.

**Tests.** `TestARepeatWhoseAnswerIsLostOnAOneWayLinkKeepsItsAge`, `TestARepeatKeepsItsAgeThoughANewMessageHasFollowedIt`, `TestARepeatThatWasLostBehindAnotherKeepsItsAge` and `TestACommandWhoseFirstAnswerIsLostOnAOneWayLinkKeepsItsAge` failed before.
Two older tests had sent their first repeat to another topic than the second, which no client does. They now send the same message twice.

### A new message in front of the repeats

**Cause.** The broker took a new message for the end of its client's repeats, and forgot their dates. MQTT orders repeats only among themselves, and a client may publish before its CONNACK.
By its source, Paho for Python sends a new message as soon as it has a socket. An independent tester (a model) found this by reading, and showed it on the core with a command that was 30 s old.

**Fix.** The date now lasts for the whole connection. A repeat that was first sent on the same connection is in the trail, since TCP keeps the order, so any other is from before it.
The date also outlives a connection whose client sent nothing after its CONNACK was decided, as when it gives up waiting for a leader. A new message no longer drops the trail.

**Cost.** A client that starts its identifiers again may lose the first sending of a message that equals an older one in identifier, topic and payload. That repeat counts from the older one, and is reported if it expires.

**What no broker can tell.** A client may go on using a connection, and send its repeats only on the next one. That happens if it publishes without ever hearing the CONNACK.
The broker then gets the same packets as from a client that had nothing to repeat, and lost a fresh message at that connection's end. To count both as old would date every lost message by the start of its session.
We tried that for the messages in the trail, and `TestACommandIsNotTakenForAnEqualOneThatWasAnswered` failed, since it has the very same packets. So such a client is taken to have had nothing to repeat, which the promises state.
The second after a CONNACK only narrows that: a connection that ends within it, and has carried no new message, proves nothing.

**Tests.** `TestARepeatKeepsItsAgeBehindANewMessage` and `TestARepeatKeepsItsAgeThroughAConnectionThatWasGivenUpAfterANewMessage` failed before. Our first fix lost the date if such repeats broke off, which `TestRepeatsThatBreakOffBehindANewMessageKeepTheirAge` shows.
A test on real hosts had required the wrong answer: it marked a first sending as a repeat, which MQTT forbids. It now requires that message to expire, and a true repeat on the same connection to be fresh.
