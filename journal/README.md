# Journal

One entry for each design decision. It opens with what stands, and goes on to the options and their numbers. Figures are from the time of the entry;
today's are in [performance](../docs/performance.md).

[`bugs/`](bugs) has a file for each bug: who found it, how it showed, its cause, the fix with those that failed, its cost and its test.

| Consensus and membership | Decision |
|---|---|
| [One log](one-log.md) | Plans and values share one Raft log. |
| [Raft](raft.md) | etcd's, never ticked. |
| [Running ahead](running-ahead.md) | Only what leaves the Body waits for a commit. |
| [Holders](holders.md) | Any member with a disk can hold. |
| [Disk rules](disk-rules.md) | A disk is stale, current or rebooted, and no timer decides which. |
| [A new term after a reboot](new-term.md) | A roll call that lacks a holder takes a second round. |
| [The farewell](farewell.md) | A holder that shuts down cleanly needs only one other to come back. |
| [A co-op's machines](coop-machines.md) | A remote holder gets batches, builds nothing and lets the homes dial, so one core serves 750. |
| [A co-op's return](coop-returns.md) | Calls wait for a starting holder, which keeps only what the judge needs. |
| [Losing the co-op](coop-quiet-loss.md) | A home makes no plan for that, and dials at leisure. |
| [A remote holder](remote-holder.md) | One member outside the home may keep the log and vote, and do nothing else. |
| [A blind holder](blind-holder.md) | It keeps only ciphertext and never leads, so a holder at home fetches its log. |
| [Countersigns](countersigns.md) | What comes through the blind holder proves a secret that no removed member has. |
| [Sealed positions](sealed-positions.md) | The blind holder keeps one whole state until a later one has arrived. |
| [Enrolment](enrolment.md) | One code gives a home its relay, its holder and a backup key, and lets no operator in. |
| [Hearing of trouble](hearing-of-trouble.md) | The Body fills two inputs of its own, and a host without a majority sends one notice. |
| [One holder or three](holders-choice.md) | A join that would make the house depend on a sleeper waits for the owner's choice. |
| [Sleepers](sleepers.md) | Seats, the lead and work go to the members that stay on. |
| [Versions](versions.md) | A version gates what is written, never a verdict. |
| [What version 7 costs](costs-of-version-7.md) | Its fixes take about 2% more CPU in one house, and lengthen the p99. |
| [Rolling binaries out](rollout.md) | The old binary guards the new, and versions are held until all have tried it. |
| [Retired settings](retired-settings.md) | A setting is cut without stopping a house. |
| [Households' programs](household-programs.md) | A rollout replaces only what its operator sent. |
| [Holders that differ](accord.md) | A replica that rejects a record stops, and a majority says who is right. |
| [Admissions](admissions.md) | A newcomer proves its join by signatures. |
| [Time](time.md) | A step of the time is part of a plan. |
| [The core's packages](core-layout.md) | One job each, around shared facts. |
| [A public client](public-client.md) | The client and its types are packages of their own. |

| Losses and networks | Decision |
|---|---|
| [Failure detection](failure-detection.md) | Work is the probe, and the others are asked. |
| [Recovery](recovery.md) | Holders agree on a successor, and its steps overlap. |
| [A recovery's steps](recovery-steps.md) | Traces, indexing and a second plan wait until values flow again. |
| [Placement](placement.md) | Work is packed onto few hosts. |
| [Catching up](catch-up.md) | A new holder votes before it has the state. |
| [Backlogs by number](backlogs.md) | A plan hands an output its backlog, and a returned replica applies after the drain. |
| [Segments](segments.md) | A holder that commits wait for gets the state first, and its backlog later. |
| [A budget for drains](budget.md) | Backlogs were read at a rate that followed the host's queue. That was undone. |
| [The cost of a drain](drain-cost.md) | Nothing paces a backlog, since every way of doing so made new values later. It costs less instead. |
| [Two leads from a soak](soak-leads.md) | An effect behind slow saves, and a store that cleans late, are neither stalls nor leaks. |
| [Continued plans](continued-plans.md) | A plan that moves nothing leaves the runners at work, and slow calls and timers outlive any other. |
| [Finding members](finding-members.md) | Introductions, then mDNS. |
| [Tunnels](tunnels.md) | A tunnel through any one member. |
| [Home networks](home-networks.md) | Hosts ask by ARP who hears them, and a DNS must not know every `.local` name. |
| [Scheduled backups](backups.md) | The schedule and its results are in the chain; a backup is due until one is on record. |
| [The relay](relay.md) | Whole connections, routed by the name in the TLS hello. |
| [Full links](full-links.md) | A connection that loses packets is paced. |

| Load and storage | Decision |
|---|---|
| [Credit](credit.md) | One flow control. It replaced [refusing by strain](overload.md). |
| [Blobs](blobs.md) | Large values are beside the log. They replaced [parcels](large-values.md). |
| [Slow values](slow-values.md) | Long calls run apart from the loop. |
| [Going wide](going-wide.md) | Every limit is run. |
| [Memory for timers and deliveries](memory-account.md) | Both draw on the host before they grow, and what has no room waits on disk. |
| [Memory under a backlog](backlog-memory.md) | Only lookups fill the cache, and a growing backlog keeps checkpoints small. |
| [Large state](large-state.md) | A real cache, and checkpoints that grow. |
| [The log store](log-store.md) | Segment files, not Pebble. |
| [Failed reads](failed-reads.md) | Every read is failed in turn by a test. |

| Speed | Decision |
|---|---|
| [The collector](collector.md) | Garbage is allowed by the number of Bodies, and squeezed only on a small board. |
| [Starting WebAssembly](wasm-starts.md) | Data is joined and room reused. A snapshot would repeat random numbers. |
| [A house in the lab](house.md) | Each automation has its own model. Every run, beside the last release. |
| [Slow cards](cards.md) | Credit follows the time of a commit, no one disk delays it, and a copy is written once. |
| [Rounds](rounds.md) | One goroutine reads, runs and writes. It replaced [the earlier path](remaining-costs.md), and part of [pacing](pacing.md). |
| [The evaluator](evaluator.md) | Chains of components on a register machine. It replaced [closures](values.md). |
| [The log's path](log-path.md) | Compressed entries, and acknowledgements that linger. |
| [The client's path](client-path.md) | The wave is the unit. |
| [Waves](waves.md) | A wave is booked as a whole: one version for a host, one ring for all streams. What it still costs. |
| [The two ends of a wave](sends.md) | One operation and one receipt, and why that gained little. |
| [A quiet host](idle.md) | Rare beats, and memory given back. |
| [The figures](figures.md) | One script takes them. Every run, beside the released commit. |
| [The missed targets](misses.md) | The floor, the profile and the failed attempts of each. |
| [The baseline](baseline.md) | The first version's figures. |

| Clients and operators | Decision |
|---|---|
| [A client's connection](client-connection.md) | One, with all state in the client. |
| [Callers](callers.md) | The leader checks a request's credential and premise. |
| [Senders](senders.md) | Secret ids, and checksums for names. |
| [Send order](send-order.md) | A batch names the value that it follows. |
| [Pipes](pipes.md) | What `recv` counts as read. |
| [Troubles](trouble.md) | One list for every report. |
| [The page](page.md) | Polling, and one-use links. |
| [A page for the family](family-page.md) | Tiles, a role that follows them, and taps that move between hosts. |
| [Each person's tiles](people.md) | One narrowed board guards every route, and the log says who sent a value. |
| [Screens](screens.md) | A display moves between browsers by a small record, and never by a plan. |
| [Webhooks](webhooks.md) | A token for one input. |
| [Upgrading a folder](upgrade.md) | Nothing is converted. |
| [A shared host](shared-host.md) | The operator decides what each Body may use. |
| [Many Bodies](coop.md) | One key, and no saved progress. |

| Programs and devices | Decision |
|---|---|
| [The language](program-language.md) | HCL's parser, and our own types. |
| [Variables in expressions](variables.md) | A gate-like component brings them, and waits move by the difference. |
| [A program's cost](program-cost.md) | It is counted before it is paid. |
| [Order](order.md) | Every value carries its origin. |
| [Births](births.md) | A value has one birth, and a centre that takes turns was not built. |
| [Timers on time](timers-on-time.md) | The time moves on within a log entry. |
| [Late timers](late-timers.md) | What a case's `away` plays, and what comparing it with the runner found. |
| [Sources that share a connection](shared-connections.md) | A second cursor takes the values that may pass. |
| [Checks that had followed the product](stricter-checks.md) | Each is as strict as it was, or the old one is shown to be wrong. |
| [One test of order](one-test.md) | How a simulated Body is held to a case, and what that found. |
| [A join's choice](join-choice.md) | A join that could swap paths waits, or its author chooses. |
| [Edits](edits.md) | A deploy starts from present values. |
| [Edits under test](edits-under-test.md) | An edited Body whose values wait is held to a case in which none does. |
| [A deploy's frontier](deploy-frontier.md) | Each try tells the next which values are from before the deploy. |
| [A deploy's pause](deploy-pause.md) | Members build a program before it is deployed. |
| [Text and numbers](text-and-numbers.md) | Text is never normalised. |
| [The sun](sun.md) | A period's order is decided once. |
| [Effects](effects.md) | Claim, act and confirm. |
| [MQTT](mqtt.md) | One session, and an account of every message. |
| [An input's session](mqtt-live-subscriptions.md) | It carries only new messages, and a guest fetches the retained ones. |
| [An input's subscriptions](mqtt-no-overlaps.md) | They never overlap, and an edit lists its gap. |
| [Sensors' commands](sensor-commands.md) | A lease keeps each on one host. |
| [The broker](broker.md) | Listeners save nothing, and its state is a component's. |
| [The cost of a device's message](device-path.md) | Sockets are on the loop, and acknowledgements ride. |
| [Two cores](two-cores.md) | Short callbacks stay on the reader's thread, and a runner's host gets entries first. |
| [A house's slowest shapes](house-shapes.md) | One parse and one chunk for many inputs, and windows without garbage. |
| [A commit's fixed cost, and the bursts](commit-cost.md) | Small steps gather behind a write, and a crowd comes in a few at a time. |
| [Foretelling a commit](foretelling.md) | A follower obeys the broker once it and the leader have synced. |
| [One commit for a crowd's waves](wave-gathering.md) | A small step awaits the waves that other hosts sent with it. |
| [The cost of waking, and the order of a round](wake-ups.md) | A busy loop waits in its own poller, and batches leave before the next step. |
| [Checking an expiry from outside](command-check.md) | Real clients behind links that fail beneath TCP, and a quote for each lost command. |
| [One date for repeats](one-date-for-repeats.md) | Only a client's reply moves it, and a repeat without one is old. |
| [Who reaches the broker](broker-access.md) | The certificate is in the log. |
| [The broker's passwords](broker-passwords.md) | The log has a slow hash, and a quick one sealed for each host that serves. |
| [Devices that a failover cuts off](broker-failover.md) | A session that is lost with its host is kept for a minute, even a clean one. |
| [One address](address.md) | It lives on a device that ends with the process, and old connections are reset rather than taken over. |
| [Languages](languages.md) | A program names its version, so that device types can grow. |
| [A command's warden](command-warden.md) | The host's own program ends all that a command starts. |
| [Whole readings](whole-readings.md) | A line counts only with both its ends. |
| [History](history.md) | It is keyed state that moves to ever larger blocks, and queries read a frozen view of it. |
| [Traces](traces.md) | Steps carry a note for each call, and every replica joins them into chains that stand alone. |
| [Apps](apps.md) | A token's names are a field of it, and an event's id is a place in a stream. |
| [Single sends](single-sends.md) | The Python client waited 40 ms for an acknowledgement. A send still opens a connection. |
| [Workers](workers.md) | A process answers an inner component's calls, and a call that finds none is postponed. |
| [The cost of features for devices and apps](feature-costs.md) | Only calls and sequences grew faster than their job. |
| [The cost of version 5](cost-of-version-5.md) | Its fixes show no cost in CPU time, and a gate waits for a round trip. |

| Checking | Decision |
|---|---|
| [Where the promises end](narrowings.md) | Beyond any design, the owner's choice, or a known issue. |
| [The checker](checker.md) | Replay in the order delivered. |
| [The simulator](simulator.md) | The product's own code, in a harsh world. |
| [One story with all the features](mixture.md) | Backlogs, `keep`, fan-out, deploys, room and holders meet in each seed, under bounds on all work. |
| [The tail of recoveries](tails.md) | Shorten the slow runs, not the failing seeds. |
| [What the lab keeps of a stall](stall-records.md) | Each member's status and stacks, while it still waits, within a bound. |
| [The fleet](fleet.md) | One schedule, worked out on every machine. |
| [The cost of an input](input-cost.md) | What a full fleet spends on each stage, what each change saved, and what lost. A runner's state outlasts a plan. |
| [The cost of a round](round-cost.md) | What a round costs beside the release, the budget by part, and why small changes cannot halve it. |
| [The cost of a wave](wave-cost.md) | Its messages, bytes and writes, before and after. A step names the values that it was fed, and longer rests lost. |
| [Spent values](spent-values.md) | An entry leaves out the values that it consumes itself. |
| [A crowded loop](crowded-loop.md) | On a full machine, a host keeps its rounds on one thread. |
| [Where the time goes](where-the-time-goes.md) | The whole fleet, by phase and by machine. A tenth of the machines starve, and the Bodies on the others wait for them. |
| [Starved hosts](starved-hosts.md) | A shared host announces its wait for a core, and its Bodies leave for any that is much better off. |
| [Bodies that ended owing values](stuck-bodies.md) | What became of them, where a replacement's time goes, and the release beside today's build on a starved machine. |
| [The whole fleet beside the release](final-fleet.md) | Both builds on the same 800 cores, and the density that five machines hold. |
| [A fleet on one machine](fleet-disk.md) | The disk limits it before the processor does. Runs at 15, 18 and 24 Bodies a core, and what compression could save. |
| [A cheaper input](fleet-cost.md) | A wave takes one step on each host and fewer rounds, and its memory is asked for ahead. How dense a machine may be. |
| [What each value costs](value-cost.md) | Writes are sifted before they are indexed, and a heap grows over minutes. Gathering scattered work and profile-guided builds lost. |
| [Huge pages](huge-pages.md) | A host with many busy Bodies uses huge pages, and collects seldom. |
| [Cheap returns](returns.md) | Small states are pages, and a full machine gathers longer waves. |
| [A rest between waves](cadence.md) | Crowded hosts keep their queues short in time, and give each Body an equal share. |
| [Replacing a holder on crowded hosts](replacement.md) | Its time is the queue's, so no commit was cut. Sends wait while the holders change. |
| [Plans that move nothing](idle-plans.md) | Among many busy Bodies they wait, and a runner keeps its credit. |
| [The whole fleet, once Bodies rest](rested-fleet.md) | 12,000 Bodies on 800 and 1,200 cores, and where a wave waits on a starved machine. |
| [The order of a return](return-order.md) | What a Body needs starts first, and other copies wait. |
| [The audit](audit.md) | A checker written from the manual alone, on separate machines. |
| [Stored verdicts](stored-verdicts.md) | Folders, logs and verdicts are kept from each release. |
| [Checking the shortcuts](checking-shortcuts.md) | Each second form is run beside the plain one, and altered records go through a real ledger. |
| [Waits and hangs](waits.md) | Which waits are fixed, what was tried for the others, and the unexplained events played again. |
| [Unexplained events](unexplained.md) | What was seen once or twice, and whose cause was never shown. |
| [Steady tests](steady-tests.md) | Real hosts do not share the cores with searches. |
| [Quick tests](quick-tests.md) | Plain `go test` skips the long ones, and tests of real hosts have a package for each topic. |
| [The manual](manual.md) | Each rule stands once, and flags are left to `--help`. |
