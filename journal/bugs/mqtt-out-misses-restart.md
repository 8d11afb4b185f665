# After a move or an edit, an output missed its broker's restart

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** The host of an `mqtt_out` was killed, and later the broker restarted. A command that was sent before the lamp had subscribed again counted as done, where it should have [waited](mqtt-out-unheard.md).

**Cause.** A host learns of a restart by losing a connection, and had none until its first publish. It also had none after a refused publish, or after another output with the same login had left.

**Fix.** An output connects when its tenure begins, and again after it has closed a working connection. Shared connections are closed only with the last such output.
Treating every first contact as a return would have sent a message for a topic that nobody reads to `errors` after each move.

A restart that was over before the host took the output up still went unseen, as when both returned from a power cut.

**What failed.** In `ce9e72b0` a guest first read `$SYS/broker/uptime`, and under a minute counted as a return. Another independent tester (a model) saw a siren wait 53 s behind an unheard message, at a broker that was 65 s old. `ae529e8e` mended that by counting from the broker's start.
But a host that has just started does not know which topics never had a subscriber. After a power cut, one such topic held up the siren behind it until that expired. That was worse, so both were undone.

In `acf4dcaa` an output stored which topics had had a subscriber, and only those waited. That passed the power cut. But a tester (a model) had a subscriber leave a broker that was 20 s old, and a siren then waited 53 s behind its message. That was undone too.

**The fix for first contact.** All three attempts failed for one reason: the wait held up other topics. An output whose topic is constant has no others.
So in the first minute of every contact it reads the broker's uptime at each unheard message, waits while that is under a minute or hidden, and then lists a possible loss. Contact counts from the host's first output at that broker, since a standby's probe may be days old.
It does so only at Mosquitto, which its probe recognises. Another broker's own rules may consume a message that it calls unheard, and would get it again at each attempt.

An ordered output cannot wait for one topic and pass another, so one with a computed topic still waits only after an outage that its host has seen.

**A wrong step.** In `2e357dfe` such an output waited in that minute whatever the uptime. On a real host, a topic that nobody read then showed as `stuck` and failed `health` after each restart. By the code, that would also fail the trial of an upgrade.

**The wait was taken for a fault.** An independent tester (a model) showed that this remained in Mosquitto's first minute, and after every restart if the login could read the version but not the uptime. The output showed as `stuck`, and `upgrade` went back. With an `expiry`, its values also went to `errors`.
The output cannot tell a lamp that is late from a topic that nobody reads, so it must wait, and must not call that a fault. It now answers `component.Unheeded`, which its host tries again without recording an obstacle. A value that would expire before the next attempt counted as done, which was [a bug](expired-command-counts-as-done.md).
Not waiting where the uptime is hidden would have left such a lamp without its OFF. Excusing `stuck` in a trial would have hidden real faults, and still failed `health`.

**A trap.** A host probes after each attempt that is not done. At a broker that gives a login one connection, that probe ended the output's connection, which looked like a new outage, so the minute never ended. The probe now passes without connecting if the broker has just answered.

**Why the rest is a limit.** A broker tells a publisher at most that nobody subscribes just now. That answer is the same whether the device returns in a second or never. Whatever time an output waits, a device can return after it, and an output that waits for ever holds up every later value behind one that nobody reads.
Nor does a subscriber show that the device has returned, since it may be a logger. So no publisher can ensure that the device gets the message. Only the broker can, by `retain` or the device's lasting session.
How long to wait is then a choice. For a computed topic any wait held up a siren, three times over, and at another broker a second attempt can double what its rules have consumed. Those outputs list a possible loss at once.
An independent reviewer (a model) tried a subscription of the output's own, and `retain` unasked. The first shows only that the broker has the message, and the second repeats a command at each later start of the device.

**Cost.** One idle connection for each host and login. A constant topic that nobody reads holds up its own output for Mosquitto's first minute.

**Tests.** These failed before: `TestAnOutputThatHasYetToPublishNoticesItsBrokersRestart`, `TestAnOutputThatStartsJustAfterItsBrokerWaitsForSubscribers`, `TestAnOutputDoesNotWaitAtABrokerThatHasRunForAMinute`, `TestAHomeStaysHealthyWhileAnOutputThatNobodyReadsWaitsForSubscribers` and `TestAWaitingOutputKeepsItsConnectionAtABrokerThatGivesALoginOne`.
`TestOnlyAnOutputWithOneTopicWaitsForSubscribersAtFirstContact` guards the limits.
