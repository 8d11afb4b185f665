# The outside audit

**Decision.** The promises are checked by a recorder and checker that share no runtime code with the product, written from the manual alone, on separate machines.
At `19921fc`, promises 1, 2, 3 and 5 held. Promise 4's 5 s held for every lost host; its true reason was missed three times, each for about 0.2 s or less.
The broker, histories, traces, restores and upgrades came later, and have [a record check on one machine](#the-record-check).

## Method

14 Bodies of 3 or 5 hosts on 70 VMs of 1 or 2 cores, whose speeds differ by up to 2 times. One run of 240 s, with 234 faults and 252 live edits: kills, pauses, cuts, power cuts,
slow, full, empty and old disks, overload, values of 16 MiB, and Bodies with one host that offers `storage`. Three Go clients send 100 values a second each through a map and a fold, which feed timers, a script,
a window, a renamed fold, a failing map and five effects. Every effect drains before it is judged. The checker catches 20 of 20 doctored records.

All 1,143,733 saved values arrived once and in order. None of 121,139 refused ones entered, and none of 1,760 sent to a minority was saved there.

## Recovery

*Plan live* lasts until every host of the majority shows, for the rest of the fault, a majority and no component on a lost host. *Components ran* is the longest gap in deliveries.
*Clients waited* is the longest time from a value being due until it, or a later one of its sender, was delivered.

| Median; worst, in seconds | Faults | Plan live | Components ran | Clients waited |
|---|---|---|---|---|
| Fast network: kills | 19 | 0.18; 0.53 | 0.06; 0.21 | 0.10; 0.58 |
| pauses | 20 | 0.30; 0.70* | 0.10; 0.54 | 0.15; 0.67 |
| cuts | 27 | 0.31; 2.96* | 0.17; 0.63 | 0.46; 0.79 |
| One host's power | 4 | 0.35; 0.45 | 0.18; 0.27 | 0.25; 0.30 |
| Every host's power, from the restart | 4 | 0.55; 0.63 | 0.38; 0.54 | 0.88; 1.10 |
| Overload: kills | 11 | 0.18; 0.31 | 0.10; 0.29 | 0.26; 1.23 |
| pauses | 10 | 0.50; 0.95 | 0.30; 0.76 | 0.42; 0.95 |
| 16 MiB values at 80 Mbit/s, a leader lost every 6 s: kills | 20 | 0.42; 0.56 | 0.23; 0.66 | 0.38; 0.67 |
| pauses | 20 | 1.23; 1.57 | 1.01; 1.38 | 1.23; 1.54 |
| The same at 20 Mbit/s: kills | 20 | 0.69; 1.15 | 0.58; 1.26 | 1.09; 3.51 |
| pauses | 20 | 1.61; 2.73 | 1.21; 2.26 | 2.29; 3.28 |
| Round trips of 200 to 300 ms: kills | 8 | 1.07; 2.01 | 0.73; 1.75 | 2.01; 2.91 |
| pauses | 8 | 2.69; 3.05 | 1.78; 1.90 | 3.30; 3.72 |
| hosts cut off | 6 | 2.60; 3.0* | 2.10; 3.54 | 3.99; 4.39 |
| one link cut | 3 | 3.15; 3.27 | 0.58; 2.88 | 1.71; 4.31 |
| several links cut, in three cases all but one member's | 4 | 3.11; 3.38 | 2.85; 3.19 | 4.13; 4.53 |
| a split with no majority heals | 3 | 1.82; 2.38 | 2.46; 3.10 | 4.47; 4.98 |

\* Leaves out one reading that the checker failed, of 6.8, 6.7 and 8.0 s. The first counted a host that had come back as lost. The others are later elections, after plans that were live within 0.5 and 3.0 s:
a deploy while all traffic passed through one member, and a change of leader that held saves up for 1.9 s.

## Misses

| Case | Result |
|---|---|
| The leader's disk falls to 20 IOPS | The lead left after 10.1 s, both times. Values waited up to 0.9 s once, and **5.6 s** the other time. |
| A host with such a disk, or a full link of 40 Mbit/s | Four plans called a running host lost, for up to 0.2 s. Three refused its component as "no live member offers" it. |
| A new HTTP connection for each value, at 200 to 300 ms | 2.6 s with no fault, handshakes included; over 5 s for 9 of 35 clients under cut links, and **6.0 s** at worst. |

## Slow links

| Case | Result |
|---|---|
| 30 actions a second at 200 to 300 ms | With `parallel = 32` an effect keeps up, a median of 1.1 to 3.6 s behind. Without, it does 0.8 to 1.0 a second, or 2.4 to 3.9 if repeatable. |
| Doubt from 16 kills and pauses there | 286 actions with `parallel = 32`, and 6 without |
| A steady 250 ms | No plan in 240 s |
| 1 to 4 MiB every 5 s, at 40 Mbit/s | All 48 arrived, in a median of 2.4 s and at most 4.2. Beside them an effect without `parallel` did 19 of 30 actions a second. |
| A client that cannot leave a host with cut links, on a fast network | Saved within 0.94 s |
| 16 MiB values | A median of 5.0 s and at most 7.7 at 80 Mbit/s; 13.0 and 23.5 at 20 |

## On one machine

Four upgrades from `1453994` to `19921fc` lost nothing, each through eight kills or power cuts during the first start, and each old backup was recovered whole. [Upgrading a folder](upgrade.md) has the method.
36 further checks passed, among them MQTT, `file` and `exec` through faults, flipped bits, a clone, the storage limit, `migrate`, and replacing every host.

Rehearsals at 200 to 300 ms found two faults. A sender's credit collapsed after a cut, and values waited up to 10.7 s (`c8f9b7b`, `f39f93c`); with only the first fix, they waited 12.2 s on a starved machine,
which was not tried again. One cut link made the leader plan without a host that the others still heard (`6710e29`).

Not covered: real reboots and whole-disk images, wrong clocks, packet loss, round trips over 300 ms, faults during a change of holders, WebAssembly, custom kinds, many Bodies on a host, and most access rules.
One run of four minutes cannot show rare faults.

## Earlier rounds

Both had 11 Bodies, and kept promises 1, 2, 3 and 5. They excused an effect's queued backlog, and so checked distant effects on only 4 to 10% of their values.

| Clients' worst wait, in seconds | `180ef98` | `1919ef0` | `19921fc` |
|---|---|---|---|
| At 200 ms, the client's host is cut off ([fixed](client-connection.md); the simulator's clients had a stand-in for the search) | 14.8 | 4.3 | 4.4 |
| At 200 ms, one link is cut | 7.0 | 2.0 | 4.3 |
| At 200 ms, four hosts are joined only through the fifth | 4.9 | 5.6 | 4.5 |
| At 200 ms, a split with no majority heals | 4.8 | 6.6 | 4.98 |
| At 20 Mbit/s, a holder returns just before the next loss | 5.9 | 3.3 | 3.9 |

## Seeds 1 to 100,000

At `1919ef0`, without the stories in `internal/lab/sim/pending.go`, 24 fail, and none by a lost, repeated or wrong value or a fork:

1035 3031 3088 8772 10937 14737 29939 34667 38784 40732 41370 46999 48908 57716 67944 68428 74619 75090 77737 79967 80923 85408 98304 99671

In 67944 a host claims a majority 5.3 s after losing it. In 14737 `disks-fill-deploy` never sees a refusal. The rest recover in 5.05 to 5.6 s. None is traced.

## The record check

A tester (a model) that wrote none of the product records what Go, HTTP and MQTT clients send and get, and judges the record by the manual. Its MQTT client is written from the specifications. These scripts are not in the repository.

Four hosts with volatile disks get one fault at a time: kills, stops, pauses, cuts, power cuts of one or all, full and stalled disks, old images and changes of holders. Deploys go on throughout.
There are ten runs. Some put the hosts behind the moving address or two relays, or give them a remote holder. Three begin on `c718c168` and upgrade under load: two by hand between faults, with one host going back and forward again, and one by `bodyline upgrade`.
The two main checkers catch 33 of 33 faults that are planted in a record.

| Page | What is judged |
|---|---|
| [Promises](../docs/promises.md) | Saved values arrive once and in order, with the right results. Refused ones never enter. A cut-off host acknowledges nothing. With one host harmed, values flow again within 5 s. |
| [The broker](../docs/broker.md) | Each QoS, order, sessions, retained messages, shared groups, wills and users. What a clean session misses in a failover is reported. |
| [The API](../docs/api.md) | Calls and keyed webhooks enter once, each status is true, and server-sent events resume without a gap or repeat. |
| [Actions](../docs/actions.md) | Each happens once, or is in doubt. |
| [Histories](../docs/history.md) | Every answer, paged or not, has the values, times and summaries of a prefix of each key's series. A full history says what it has dropped. |
| [Traces](../docs/traces.md) | Every step is about that very value and variable, on a host that could run it. A gap is admitted. A trace that was once shown stays the same. |
| Reads | A query, trace or keyed state is no older than what was read before it began, or says that it may be. |
| [Backups](../docs/backups.md) | Every backup taken during the faults, plain or scheduled and encrypted, is restored, and so is one survivor. Each has the values, state, histories, traces and queues that were saved before it began, and repeats no action. |

It does not judge the reasons for a refused placement, early timers, wrong clocks, long round trips, a Body at its limit, values over 300 KB, outside brokers, TLS and WebSocket for MQTT, buckets, the page, shared hosts or most access rules.
[The lab](../CONTRIBUTING.md#the-tests-of-each-promise) names the project's own tests of each promise.

| It showed | Outcome |
|---|---|
| A clean subscriber missed more than was reported, when its host was stopped | [A bug](bugs/stopping-host-swallows-messages.md), now fixed |
| In a restored Body, two histories of one input gave a value different times | A restart of all hosts moves a waiting value's time by up to 0.6 s, as it does a wait. The manual now says so, and the checker allows just that. |
| A clean subscriber missed messages after it had hung up on a slow CONNACK | The checker was wrong, since that client ended its own session. It now excuses only those messages, and counts them. |
| A host logged that its broker had stopped | The checker was wrong, since it had filled that host's disk. Any other reason still fails. |
| One run had capped histories and refused values | The machine's real disk had filled, and `errors` said that a holder was short of room. |

### The record check in the project

A review of the tests (by a model) objected that nobody could check that checker's excuses, since it was not in the repository. There were two ways to mend that.

- Commit it as it was: 3,100 lines of Go and Python, with a second way to start hosts, a second list of faults and a second judge of delivery.
- Give `bodylab chaos` the rows of the table above that it lacked, which were histories, traces and backups. That took about 400 lines, and CI runs them.

We chose the second. The outside checker keeps its worth by being independent, and testers go on writing their own. [The lab](../CONTRIBUTING.md#what-chaos-and-fleet-excuse) lists each excuse of the project's checker.
It needs none of the three that were questioned, except that it does not compare a restored Body's times with the old one's.

The judge is tested on 18 told stories, and four broken builds are caught: a history that skips values, a wrong sum, a trace step about another value, and a backup that is served again.
The trace's mutant was at first put in the input's note and was not caught. It is caught in the fold's note, where a step's `took` is written.
A first run of 29 episodes, with 697 queries, 2,965 traces and eight restores, found no violation at `ddc003c0`.

## Results at `ea16b19a`

A later tester (a model) added MQTT 5, cold starts, a remote holder and Bodies of two hosts to the outside record check. **Ten of its eleven runs passed**, on a busy machine, and none was repeated.
The other showed [MQTT connections that were wrongly refused](bugs/broker-refuses-latest-connection.md). No run lost, repeated or reordered a saved value.

Another tester's records of a home's MQTT and webhook traffic were clean at `5c47c624`, through a drill, wholly full disks, an interrupted upgrade, a removal and a vouch.
After the loss of a majority and an interrupted `recover --yes`, one of 518 messages at QoS 2 came twice. [One way for that to happen](bugs/recovery-doubles-unfinished-publish.md) has since been shown and fixed.

## Results at `3b9212d0`

**The record check found no violation** in its ten runs (seeds 148723 to 148732), each with 100 s of faults on three cores of a busy machine. None was repeated.
They had over 200 faults, 231,950 saved values from senders, 220,752 acknowledgements in the broker's runs, 2,669 queries of histories, 37,120 traces read and 34 restores.
A restart moved the times of 17 values. No missed message had to be excused.

**Of 248 scripts that each once showed a bug, 234 were right,** in one run of ten at a time. They too are kept outside the repository. These are the other 14:

| Script | Why it is not right | Where it stands |
|---|---|---|
| `upgrade-orphans-keys` | The bug is open. | [Known issues](../docs/known-issues.md) |
| `known-21-reboot-wait` | The bug is open. | Known issues |
| `known-19-late-action` | One action was late, in 25 pauses. | An exception to [promise 1](../docs/promises.md#1-a-body-never-forks) |
| `label-blocks-deny` | A second Body now needs the operator's word on unconfined commands. | `TestADeniedCommandStopsThoughAnotherBodyIsNamedAfterItsBody` |
| `blob-failed-sync` | Its holder now waits for the sleeper after the power cut. | `TestAFileWhoseSyncFailedIsWrittenAgain` |
| `after-readded-output` | It expects `recv --after` to acknowledge what it prints. | `TestAReadersNumberSkipsNothingOfAnOutputThatWasRemovedAndBroughtBack` |
| `webhook-4xx-but-saved` | It ran out of time. Its devices go on while they get 503, which a removed host gives for good. | `TestAWebhookAnswersTrulyWhileItsHostStopsOrLosesItsRights` |
| `no-device-certificates` | Its block has no `pin`. | `TestADevicesOwnCertificateIsTrustedOnlyAsTheBlockSays` |
| `mqtt-broker-forgets` | It waits 3 s for a report that takes up to 10. | `TestACrashIsReportedAtTheBrokersDefaultInterval` |
| `reboot-at-night` | It stops the host with SIGTERM, which announces no shutdown. | `TestACleanRebootAtNightWaitsForNobody` |
| `laptops-take-the-majority` | SIGTERM announces no sleep either. | `TestLaptopsLeaveTheSeatsAndTheWorkToHostsThatStayOn` |
| `highest-epoch-picks-wrong-survivor` | `recover` now refuses that survivor. | `TestRecoverRefusesOnASurvivorThatHasSeenOneWithMore` |
| `release-with-slow-clock` | `release` now refuses. | `TestReleaseRefusesTimersAfterASecondRecoveryOrUnderASlowCalendar` |
| `backlog-judged-at-waking` | Its control failed. It sets the hosts' calendars to 21:59:46, and began at 22:00:10. A Body that is [under a minute ahead](../docs/hosts.md#time) does not step back. | A probe showed the same at `c718c168`. The script was right on this code when it was started at 22:27. |

`election-gives-old-present` used to run out of time, and is now right. Timing its commands had shown that [a backup at a follower waited 2 s](bugs/backup-waits-for-a-commit.md).

Each row of the known issues has a marked test. From a fresh clone, a second tester (a model) ran the README's `up` and its example.
With the binary from the built package for linux/amd64, it passed 6,000 device messages once and in order through six lost hosts.

## Screens, relays and expiry

A third tester (a model) compared the manual's promises with what the outside check judged, and added runs for these. Each has the other clients and the deploys too.

| Added | What is judged |
|---|---|
| Three screens that close, hang and change hosts | Values come in order and without gaps. Each stay is on one screen, and its repeats are at most 16 and marked. The screens speak the page's protocol, and are no browsers. |
| A Mosquitto that is also paused and restarted | QoS 1 enters once, in the order that a second subscriber saw. A publish is once or in doubt, or at least once if repeatable. No report is false. |
| The one address, with pulled cables and suspended hosts | All the broker's rules hold for devices that know only that address. One host has it in the calm, and it answers within 5 s. |
| Two relays, through which alone one holder reaches the others | All rules hold while the relays are killed and paused. Half of the Go clients and commands dial a relay. |
| Two further Bodies on the same hosts, with the same names in their programs | Each delivers its own values, once and in order, within 5 s of a fault. |
| `expiry` on actions, behind a `delay`, behind an `mqtt_in`, and on an `mqtt_out` | Nothing arrives over half a second past its expiry. A value is carried out or reported, and in the calm none expires while fresh. |
| A cgroup for each host, which counts the page cache | No host is killed. The cgroups were of version 1, which a host does not read, so it was given `GOMEMLIMIT`. |

The first runs found two wrong answers, both of them old: [a delivery that outlives its expiry](bugs/decided-delivery-outlives-expiry.md), and [an action that outlives its host's own link](bugs/action-outlives-cut.md#without-a-route).
Both showed only because the check goes by what a device gets and when, where the project's tests ask the Body.
Both are fixed. A script that followed up the first showed [a third](bugs/decided-delivery-outlives-expiry.md#behind-the-subscribers-link), which no run can show, since the runs cut only the hosts' links.

The new rules caught 11 faults that were planted in records. Still unjudged are access rules, sleepers, wrong clocks, `bodyline upgrade`, a crash of an outside broker, and real browsers.

### Results at `69d80828` and `3137aff8`

All of this ran on three cores that other tests shared. The 28 runs had 490 faults, 3.0 million saved values and 365,000 acknowledged MQTT messages. None lost, repeated or reordered a saved value.
Three of them took a Body of `3b4e5495` forward, back and forward again under load, and passed. **At `69d80828`, 18 of 22 runs passed** (seeds 9101 to 9122), and at `3137aff8` six of six. These are the other four:

| Seed | What it showed | Outcome |
|---|---|---|
| 9101 | No recovery for 5.2 s | The checker was wrong. Two holders had rebooted and waited for the third, which promise 4 leaves out. It now allows that only if it had rebooted a host and `status` names the wait. |
| 9108 | An at-most-once action was 5.3 to 8.6 s behind, four times | A true miss, on cores that were at least 97% busy. It is [a known issue](bugs/crowded-hosts.md). |
| 9113, 9118 | One action came a second late, after a cut of under a second | Promise 1 allows that, and it fits [a wait for ARP](bugs/action-outlives-cut.md#without-a-route). The checker now allows one such action within 2.3 s of a pulled cable, and its power cuts empty that queue. |
| 9118 | A publish came twice, and a report was false | The checker was wrong. Mosquitto had repeated the message after its restart, and had been paused for as long as the report said. |

With cgroups of 160 MiB, five of seven hosts reached the cap, and none was killed.

**Folders and backups of formats 1 to 5 opened whole** at `7e20e526`. Each release's own program made three folders and a backup, with keyed and large state, a half-full window, running timers, half-read outputs, failed values, a named sender, and values and actions that waited for a host.
From format 4 they also had a history, a retained message and a session's queue. Format 4 went both directly and by way of `3b4e5495`. Every output matched what the program gives on all the values, and no timer was early.

**Of 316 scripts that each once showed a bug, none showed a new one.** They ran twice, nine or ten at a time, and 281 and 279 were right. These are the others:

| Scripts | Why they are not right | Where it stands |
|---|---|---|
| 4 | Laptops that take the majority, the wait after a reboot, a paused host's late action, and format 1's keys for ties | The known issues, the promises and the changelog have them. |
| 13 | A later join at a private address needs `--members-at`. | They are right with it. `TestASessionForAnotherBodyDoesNotKeepASleeperFromTheNewcomer` is new, and the others had tests. |
| 5 | They lack `--holders`, `--without` or `allow unconfined`, or look for a report that has moved to `errors`. | They are right once they follow the changelog. |
| 3 | A deploy now asks, or `vouch` refuses a copy. | `TestADeployAsksOnlyAboutWaitingActionsThatItWouldRefuse`, `TestOnlyAnEditBetweenOverlappingTopicsListsAGap` and `TestACopySavesNothingThatItsOriginalCouldLose` |
| 7 | They were outdated before. | [The table above](#results-at-3b9212d0) names their tests. |
| 3, and then 5 | They ran out of time, or missed their moment, on the full cores. | Each was right when it had those cores to itself, or shared them with one other. |

Two known issues had no marked test for a part of what they say, and now have one.

## Results at `3b7bc82d`

21 of 23 runs passed, with the seeds 9601 to 9623. None lost, doubled or reordered a saved value. Both rolls of `3b4e5495` forward, back and forward passed, and folders and backups of formats 1 to 5 opened whole. Neither failure was played again.

- **Seed 9608: two hosts ran out of memory** within a second, under an `RLIMIT_DATA` of 384 MiB, as Pebble read large values. The largest resident size that was sampled was 87 MiB.
  That build had cgo, whose threads' stacks and arenas count toward such a limit, and the run had 18 cores. That is a guess at the cause, and a regression is not ruled out. The run under a cgroup passed.
- **Seed 9618: the rig failed.** Its own witness at Mosquitto lacked messages that Mosquitto had acknowledged, in a run that restarts that broker. No rule about the Body was broken.

## Eased checks that were put back

A review of the tests (by a model) listed checks that had been eased, or were narrower than the scripts that they replaced. None of these changes touches the product.

| What was not checked | What is checked now | How we know that it can fail |
|---|---|---|
| That a denied command stops, where another Body has taken its Body's identity for a name | On real hosts, the command's process must end. | It fails if a name goes before an identity. |
| That a half-closed webhook which got 503 stayed out. The test ended at its first 200. | Each of 80 answers is held against what entered. The devices close at once, or after 1 to 40 ms. | It fails if one saved value is answered 503. |
| A broker's crash at Mosquitto's default `sys_interval`, with three hosts | The report must come. The test takes 18 s. | With one host and a crash after half a second, no report comes. That is [an open bug](bugs/mqtt-quick-second-crash.md), with a marked test. |
| A host that dies while a running rollout checks it | Of five holders, the one on trial is killed while the next is held in its start. The rollout must go on, wait for it, and finish. | It fails if the rollout gives up on a silent host at once. |

Two of the review's gaps were only wrong names in the table of scripts above. Tests on real hosts already rolled back a removed output under `recv --after`, and stopped the founder of four storing hosts six times under webhooks.

### The lab's judges

| What was not checked | What is checked now | How we know that it can fail |
|---|---|---|
| Whether senders slow down without a remote holder. `thin-uplink` times only saves at the leader. | Under 1,000 values a second, 20 s without the uplink must save three quarters of what 20 s with it did, which allows for one recovery. | It fails if inputs wait for the absent holder. At 200 a second that build passed, since such inputs still pass 320. |
| The whole wait for an effect's backlog | [The fault run](checker.md#a-source-that-outran-its-effect) caps it, and wants an action for every four saves, not eight. The simulator adds at most 4 min, about twice the most that distance has needed. | With the comparison to saves turned off, the fault run's cap catches the crawling effect. The simulator's cap has no such trial. |
| Outputs that [wait behind another source](bugs/other-sources-wait-at-a-meeting.md). They were counted only in the JSON, and not timed. | Each is timed, and a late one is printed as a known miss. It fails no run. An output whose recovery is cut short by the next fault is not counted as late. | `TestAWaitBehindAnotherSourceIsAKnownMissOnlyIfItIsLate` |

The steady load is compared only where the home saved half of it before the fault. All 307 such runs passed, of 340. Three of the others fell short on counts of 8 to 64, since their only sensor was on the laptop.

**The mutants of `cmd/bodylab` stay out of CI.** The six of effects alone took three minutes on four busy cores, and a stuck effect cannot be told in under one. Running them showed that two were no longer caught:
their runs ended after about 650 readings, and the mutants harm number 750. Those runs are now twice as long, and catch both.

### Bounds on known misses

A marked test stops at its first miss, so each scripted story now has a bounded sample too. Lateness has a long tail, and one tight limit on every seed would fail by chance after any change to the core.
So a sample has a wide limit for each seed, and a usual one that only two of its seeds may exceed. Mostly that is 10 s, the time of a recovery that starts over once.
At the rates below, chance alone exceeds each count in about one build of a thousand, or fewer.

| Story | Late runs | Longest | Late seeds allowed | Usual; widest limit |
|---|---|---|---|---|
| The eight far stories with large values | Up to 10% of each, in about 2,500 | 19.9 s | As before, but 6 of 12 for `far-flapping` | 10 s; 30 s, which was 45 |
| Several faults at a distance | 100 of 741 | 8.9 s | 12 of 30 | 10 s; 15 s |
| Cold starts at a distance | 5 of 133 | 5.7 s | 3 of 12 | 10 s |
| A stalled disk among blobs | 28 of 393 | 17.2 s | 7 of 20 | 10 s; 30 s |
| MQTT devices on links of 32 KiB/s | 1 of 182 | 5.0 s | 1 of 6, which was all | 8 s |
| The same at 18 KiB/s | 61 of 249 | 13.0 s | 9 of 12 | 15 s; 30 s, which was 60 |
| Crowded hosts: a loss after a return | 24 of 118 | 24.6 s | 5 of 6 | 25 s; 90 s |
| Crowded hosts: overload | 28 of 81 | 17.3 s | All 6 | 15 s; 45 s |
| Crowded hosts: a storm | Nearly all | 23.9 s | All 6 | 25 s; 60 s |

`far-senders` left a quarter of its load unsaved on average, so a sample may now leave at most 55%.

The survey showed three old limits that a change to the core can fail by chance:

- In about one storm of ten, an effect was called stuck while it was still working off its backlog, which took up to 206 s. That story now allows it 2 s an action, within the cap of 4 min, and its sample plays without devices.
- One of 146 seeds of `far-senders` left 93% unsaved, where 90% is allowed. That is a real miss, and the limit stays.
- One of the 28 late runs among blobs exceeded the 15 s that its marked test allows for the first. That limit stays too.
