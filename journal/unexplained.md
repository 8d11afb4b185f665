# Unexplained events

Each of these was seen, and its cause was never shown. None has a test. Most have been [played again](waits.md#the-unexplained-events-played-again).

- In the overloaded fleet of 12,000, at least 18 Bodies still made plans, but [had not delivered all saved values](stuck-bodies.md#what-became-of-the-58) 22 s after the load. They were probably late: with 100 s, [a later run](final-fleet.md) had no such Body.
- In that later run, the lab found that one Body [saved values without a majority](final-fleet.md#one-body-without-a-majority), and so it did for `3b4e5495`. The lab had probably missed a change of holders.
- Under an `RLIMIT_DATA` of 384 MiB, two hosts [ran out of memory](audit.md#results-at-3b7bc82d) in one record check, though none was seen to have over 87 MiB resident. Nothing was lost.
- A confined command's rename between two of its folders [failed once](bugs/confined-rename-fails.md#one-failure) under the race detector, and not in 133 further runs of that test.
- On a starved machine, a retained message [once overtook the queue](bugs/retained-overtakes-queue.md) of an outside broker that had MQTT 3.1.1 and hid its name.
- On slow cards, one run of the house had a p99 of 680 ms, where others had under 100.
- A test of a held Body [failed once under load](steady-tests.md), so such a Body may have touched a device.
- Ten minutes of bad Wi-Fi [refused 2.6% of inputs](failure-detection.md) on a busy disk, and two runs of many Bodies each made about 100 needless plans.
- After five lost leaders on full links, [one path delivered nothing for 30 s](large-values.md).
- After an interrupted `recover --yes`, one MQTT message at QoS 2 came twice. [A likely cause](bugs/recovery-doubles-unfinished-publish.md) has been fixed.
- Under faults and deploys, a `sequence` once gave one value more than `bodyline test`. [A possible cause](bugs/deploy-ties-two-sources.md#at-a-sequence) has been fixed.
- One Body of 6,400 [never settled](bugs/body-never-settled.md).
- A Body [had not recovered 60 s after room returned](bugs/full-holder-keeps-restarting.md) to a full disk, in one run of 16.
- One flood of about forty [took 10 s](commit-cost.md), where the others took under 1 s.
- When 750 homes all needed their co-op's one core for each save, [some values took 0.9 s](blind-holder.md#the-run-with-750-homes-in-full).
- With 216 Bodies, the first run on each of two fresh machines [fell behind](remaining-costs.md).
- Under heavy load, `TestAQueueBehindAnEarlierConnectionsVersionIsNotRepeatedAfterACrash` once lacked the report of a broker's crash, and a worker's overlong line once ran into its timeout. The first did not recur in 340 runs.
- With 3 GiB of address space each, three hosts ran out of it on one value of 300,000 wide records, in one run of nine.
- With 1 GiB of state on a busy machine, an output once stalled for 12 s while a replaced holder was refilled.
- On a busy machine, saves slowed to as much as 1.8 s while a wiped holder was refilled at 1,500 inputs a second, and an at-most-once action fell 5.9 s behind. Two earlier runs of that load stayed within 1.2 s.
- Under a deploy every 0.7 s, a `request` once stopped for 11 s after the leader, which ran it, was killed. It lost nothing, and 13 other runs of that build passed.
- Of 900 seeds of `TestAHolderWithAVerySlowDiskLetsAnotherLead`, 349, 502 and 759 need a second election. Seed 221 of `TestAnOverfullBodyDrainsThroughDelays` [takes over a minute](bugs/timer-ahead-at-a-gate.md#in-a-body-that-stays-full).
- `TestARunningHostThatJoinsAgainServesMQTT` failed once in about 70 runs.
- Under heavy load, `TestAHastyMessageCountsIfItsHostsDiskHadTheClientsLastConnection` timed out once.
- In `TestAHomeBehindItsRouterIsReachedThroughRelays`, `coop add` once reached a home through neither relay. The second said that the host was not connected, though it had been 7 s before. That did not recur in 64 runs.
- On one build, seed 1892 of the simulator's `chaos` recovered in 5.4 s.

[The known issues](../docs/known-issues.md#unexplained-events) sum up those that may have broken a promise.
