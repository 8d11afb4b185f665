# Waits and hangs

**Of the waits that were known at `776ca872`, some are fixed, and most of those that break the 5 seconds are not.** This entry lists each, with what was tried.
Every wait in the second table is in [the known issues](../docs/known-issues.md).

## Fixed

| Wait | Test | What is left |
|---|---|---|
| [A reboot at night after a plain stop](bugs/reboot-at-night.md) | `TestARebootAfterAPlainStopWaitsForNoSleeper` | A rarer wait, which is marked. The entry shows that both cannot go. |
| [A large value whose maker reads the time](blobs.md#a-value-that-is-never-the-same-twice) | `TestSuchAValueIsSavedIfItsMakerReadsTheTime` | A host that keeps restarting. That is marked, and no fix was tried. |
| [A large publish on a dead path](bugs/mqtt-out-large-publish-hangs.md) | `TestALargePublicationTellsADeadPathFromASlowOne` | A broker that admits no second connection, which is marked |
| [The only holder with a majority has the shortest log](raft.md) | `TestHoldersElectThroughAHubWithTheShortestLog` | |
| [A shared host that only dials out](bugs/shared-dialler-misses-newcomer.md) | `TestASharedHostThatOnlyDialsOutDiscoversALaterMember` | Without discovery the operator must allow the address, in any design. |
| [Three uploads that keep breaking](bugs/large-value-starts-again.md) | `TestMoreBrokenUploadsThanASmallHostCanKeepAllFinish` | A change of host is marked, and no fix was tried. No host can mend it for plain HTTP. |
| [A single request to a host that greets slowly](bugs/slow-handshakes-never-end.md) | `TestASingleRequestWaitsForItsOnlyHostToGreet` | |
| [Two hosts that reach only the blind holder](blind-holder.md#as-a-go-between) | `TestABlindHolderJoinsTwoHostsThatCannotReachEachOther` | |
| [A leader's stalled disk beside a blind holder](bugs/blind-holder-behind-a-stalled-disk.md) | `TestALeaderYieldsIfItsStalledDiskKeepsLargeValuesFromTheBlindHolder` | |
| [A returning holder that was sent its own backlog](segments.md#what-the-follower-had) | `TestAThinCopyLeavesOutWhatWasJustReplayed` | |
| [Routers that restarts forgot](bugs/address-leaves-the-home.md) | `TestAServerThatRestartsWhileItsNeighbourIsLostKnowsThatItIsHome` | Two houses with as many hosts each, which is marked |
| [A start that hung for a minute](bugs/start-hung-once.md) | `TestACommandOutlastsAStopOfTheWorldThatMissesASystemCall` | No stack proves that the one event had this cause. |

## Open

| Wait | What was tried | Marked test |
|---|---|---|
| [A power cut beside a sleeper](bugs/one-old-image.md) | A shorter wait let an old image in. The entry shows that any would. | `TestAMajorityServesAfterAPowerCutWithoutTheThird` |
| [Two unrecognised laptops](bugs/laptops-take-the-majority.md) | Quick stand-ins, `2d9c3364` | `TestBoardsStandInForLaptopsThatNothingMarksAsSleepers` |
| [Many large results on a small host](bugs/many-large-results-kill-host.md) | `cd56af5c` is kept, and took the peak from 275 to 150 MiB. The test asks for 96. | `TestManyLargeResultsFitASmallHost` |
| [A holder on a link that the load fills](bugs/copy-never-finishes.md) | A stricter pace, `3ec2459f` | `TestAHolderCatchesUpOnALinkThatTheLoadKeepsFull` |
| [A block that stops reading variables](bugs/new-variable-discards-backlog.md) | `2a706809` | `TestValuesThatWaitForABlockStayWhenItReadsNoMoreVariables` |
| [A gate on paths that never empty](bugs/deploy-asks-on-paths-that-never-empty.md) | Holding inputs, `47465959` | `TestAGateCanBeRewiredOnPathsThatNeverEmpty` |
| [16 MiB to six ports](bugs/large-value-fails-in-state.md) | Counting the value once, `b5c06b97` | `TestTheLargestValueIsRoutedToSixPorts` |
| [Crowded hosts and fleets](bugs/crowded-hosts.md) | Seven settings, and a snapshot for a needed holder, `450bb08e` | `TestCrowdedHosts` |
| [A return to a backlog](bugs/return-behind-a-backlog.md) | Refusing early, `e2172342` | `TestNewValuesFlowSoonAfterTheOnlyHostOfANeedReturns` |
| [Far, flapping and narrow links](bugs/late-recoveries.md) | Over a dozen changes | `TestKnownMisses` |
| [Large values on a busy path](bugs/window-mistimes-its-path.md) | Three ways to time the path, of which two are kept | `TestKnownMissesBesideLargeValues` |
| [A merge that a source of large values goes round](bugs/merge-starved-by-bulk.md#a-source-that-also-goes-round-the-merge), found by tracing a late seed | One trial passed the test, and is otherwise unchecked | `TestAMergeGoesOnThoughOneOfItsSourcesAlsoGoesRoundIt` |
| [A single send from afar](bugs/far-single-sends.md) | A sender that stays open | `TestASingleSendFromAfarPassesACutLinkInFiveSeconds` |
| [Megabytes of unlike keys](bugs/small-keys-travel-whole.md) | Three ways to cut the step | `TestManyUnlikeKeysTravelAsABlob` |
| [MQTT devices on narrow links](bugs/broker-fills-narrow-links.md) | Credit is kept, and three paces lost | `TestKnownMissesOfTheBroker` |

## What the links can carry

| Case | Calculation |
|---|---|
| A holder catches up on 0.25 Mbit/s | It has missed up to 3.8 MB, and the link carries 31 kB a second. That is 122 s with no other traffic. |
| Busy MQTT devices, in the marked test | They would put 35 kB a second in the log, and the links carry 18. |
| Those devices in `large-values-20` | The links carry 39 kB a second, which leaves 4. One of that story's values has 262 kB, and would need a minute unless the devices are slowed. |
| 50,000 unlike keys | Their 3.2 MiB need over 5 s on any link of under 5.4 Mbit/s. |

These show that the load cannot pass in time. They do not show that a plan has to wait behind it.

## The unexplained events, played again

These runs are of `a68050ff`, on five cores of a machine whose load average was about 20 to 60. Most are smaller than the first, so a quiet run does not close its row.

| Event | Run | Result |
|---|---|---|
| [Bad Wi-Fi refused 2.6%](failure-detection.md) | All ten minutes, with seed 1, beside builds and tests | None of 3,010,112 inputs was refused. The slowest took 0.95 s. |
| [About 100 needless plans](failure-detection.md#106-needless-plans-among-60-bodies) | 60 Bodies at 500 inputs a second each, three times for 15 s | None |
| [A path delivered nothing for 30 s](large-values.md) | `scripts/full-links 80 6s`, three times, with 63 lost leaders | All 140 large values came, the slowest in 8.7 s, and small ones within 0.94 s. Blobs have since replaced the code in which it happened. |
| An output stalled for 12 s in a refill of 1 GiB | Five refills of that much keyed state. A leader and a follower were each wiped and replaced, and a running leader was removed. | At 20 values a second, neither of two outputs had a gap of over 0.1 s. |
| [One Body never settled](bugs/body-never-settled.md) | Two storms among 200 quiet Bodies | No violation |
| [One flood took 10 s](commit-cost.md) | 40 floods | They took 0.27 to 1.67 s. |
| [Homes paused as their co-op went or returned](coop-quiet-loss.md) | 100 homes, with a kill and a pause | **It came again**, in the return after the kill: 1.26 s for homes that share the lab's threads. Homes with no co-op waited 0.83 s, and those that go first on their cores 0.14 s. So most of it is the lab's sharing. |
| [216 Bodies fell behind on fresh machines](remaining-costs.md) | 216 Bodies at 500 inputs a second each. No fresh machine was to be had. | The calm's p99 was 0.37 s, and 0.016% was not served. |

Two were not played again. [The held Body](steady-tests.md#a-held-body-that-seemed-to-touch-the-world) has had about 2,000 runs without a second failure, and [the test that ran for ten minutes](steady-tests.md#a-test-that-crawls-on-few-cores) is explained.
