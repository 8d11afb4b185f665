# A full disk made the broker drop acknowledged messages

**Found by** the simulator, in 2 of the first 40 runs of chaos with MQTT traffic.

**How it showed.** A subscriber got 68 after 66 at QoS 2. The drop was reported as "its queue is full", though the queue held a few messages.

**Cause.** A queue's limit was a share of the leader's storage limit, which falls to 0 while the holders' disks have no room. So a passing fault dropped all that had to wait.

**Fix.** Limits that drop come from the owner's setting and the hosts' allowances. While the Body is full, long queues may still grow by 16 MiB in all, which carries them through a passing fault.

**A first fix that was undone.** Past 256 KiB the publisher was refused, so that nothing acknowledged was dropped. But one absent subscriber then stopped QoS 1 and 2 on its topics for everyone, and clients before version 5 were disconnected.
So for a while the laggard's messages were dropped, with a report. That only weakened the promise, and the last section replaces it.

**Tests.** `TestInAFullBodyOnlyTheLaggardLosesMessages`, and `TestMQTTTrafficKeepsItsPromises` in the simulator.

**A second case.** When an unread output had filled the Body, a retained message on a new topic reached nobody, although the broker stored almost nothing. The broker may now retain 1 MiB more in each term,
and after that still passes on a message whose publisher cannot be refused. `TestAFullBodyStillRetainsALittleAndPassesOnTheRest` covers both.

## Nothing acknowledged is dropped within a session's own part

**Found by** a review of the code and its tests (by a model), and then by an independent tester (a model) with a record of requests.

**How it showed.** In a full Body, or once other queues had taken most of the broker's share, a lasting session lost acknowledged messages from 256 KiB on, though its own part was 256 MiB. Its client was never told.
The simulator's story of a full Body had been given a limit of 4 MiB in place of 4 KiB so that it passed.

**Fix.** There are three rules.

1. *A full Body has a reserve of two parts, and then refuses.* A client's message is refused before it is acknowledged, and an output's value stays in its outbox. A will cannot be refused, so it is kept.
   The first fix failed because one dead device stopped its topics for good. With the reserve, that device passes its own part first, and then stops nobody.
2. *The part is one that can always be honoured.* Sixteenths for everybody cannot be, and refusing would let eight forgotten sessions stop a house whose Body is half empty. So while the broker is short of room, the long queues share it equally.
   A part is never under 1 MiB, so lowering the limit does not end sessions that are only a little behind.
3. *A session never goes on after a gap.* Past its part it takes no more, delivers what came before the gap, and then ends. Its client is disconnected, and its next CONNACK has no session present.
   Borrowed room is now taken back from the end of a queue, and not from its front, so that what is left has no gap either.

| Option | Why not |
|---|---|
| Ending the session at once | It needs no stored mark, but discards up to 256 MiB of acknowledged messages that had room. |
| Keeping the session, and only saying at the next CONNACK that there is none | A client that stays connected never learns of the gap, and one that reconnects forgets its QoS 2 identifiers while the broker still repeats them. |
| Dropping the newest and going on, as before | The client cannot tell a history with a hole from a whole one. |

**Cost.** Until an overflowed session has been read, all new messages for it are dropped and reported. A client that does not subscribe again when it is told that it has no session stays deaf.
Several absent subscribers in a Body that stays full can use up the reserve, and their topics are then refused at QoS 1 and 2 until there is room or the owner forgets them. The report says so.
The mark waits for version 5. Until then a session goes on past a gap, and one that must give back borrowed room ends at once.

**Tests.** The four in `internal/core/broker/overflow_test.go` and `TestAnOutputInAFullBodyWaitsRatherThanLoseMessages` failed before. The simulator's story has its 4 KiB again, accepts no drop, and passed 200 of 200 seeds.
For that, the broker may retain 256 KiB whatever the limit; without it, every seed had retained messages refused.
