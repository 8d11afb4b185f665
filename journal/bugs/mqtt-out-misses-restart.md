# After a move or an edit, an output missed its broker's restart

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** The host of an `mqtt_out` was killed, and later the broker restarted. A command that was sent before the lamp had subscribed again counted as done, where it should have [waited](mqtt-out-unheard.md).

**Cause.** A host learns of a restart by losing a connection, and had none until its first publish. It also had none after a refused publish, or after another output with the same login had left.

**Fix.** An output connects when its tenure begins, and again after it has closed a working connection. Shared connections are closed only with the last such output.
Treating every first contact as a return would have sent a message for a topic that nobody reads to `errors` after each move.

A restart that was over before the host took the output up still went unseen, as when both returned from a power cut.

**What failed.** In `ce9e72b0` a guest first read `$SYS/broker/uptime`, and under a minute counted as a return. Another independent tester (a model) saw a siren wait 53 s behind an unheard message, at a broker that was 65 s old. `ae529e8e` mended that by counting from the broker's start.
But a host that has just started does not know which topics never had a subscriber. After a power cut, one such topic held up the siren behind it until that expired. That was worse, so both were undone.

**The second fix.** From version 5, an output stores a short mark for each topic that has had a subscriber, as its bookmark. Only when such a topic has none does it ask for the uptime, and only that topic waits.
Storing the unread topics instead would make each new one wait.

**What no design can do.** At a young broker, a topic that the output has never used may have a device that is slow to return, or none. The broker answers alike, and only the first should hold up later values. Such a message is listed as a possible loss. So is one at a broker that does not tell its uptime.

**Still open.** Only the first 450 topics or so get a mark, and none does before version 5. A review of the journal (by a model) noted that the argument does not cover those.
`TestAnOutputWithManyTopicsWaitsForSubscribersAfterAPowerCut` is marked to fail with 500 topics, and passes with 400.

**Cost.** One idle connection for each host and login. One small record for each tenure, and one whenever a topic gains its first subscriber or loses its last.

**Tests.** `TestAnOutputThatHasYetToPublishNoticesItsBrokersRestart` and `TestAnOutputThatStartsJustAfterItsBrokerWaitsForSubscribers`, which failed before.
