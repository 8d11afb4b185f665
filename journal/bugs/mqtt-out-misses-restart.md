# After a move or an edit, an output missed its broker's restart

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** The host of an `mqtt_out` was killed, and later the broker restarted. A command that was sent before the lamp had subscribed again counted as done, where it should have [waited](mqtt-out-unheard.md).

**Cause.** A host learns of a restart by losing a connection, and had none until its first publish. It also had none after a refused publish, or after another output with the same login had left.

**Fix.** An output connects when its tenure begins, and again after it has closed a working connection. Shared connections are closed only with the last such output.
Treating every first contact as a return would have sent a message for a topic that nobody reads to `errors` after each move.

**Still open.** A restart that was over before the host took the output up goes unseen, as when both return from a power cut. An unheard message is then listed as a possible loss. `TestAnOutputThatStartsJustAfterItsBrokerWaitsForSubscribers` is marked to fail.

**What failed.** In `ce9e72b0` a guest first read `$SYS/broker/uptime`, and under a minute counted as a return. Another independent tester (a model) saw a siren wait 53 s behind an unheard message, at a broker that was 65 s old. `ae529e8e` mended that by counting from the broker's start.
But a host that has just started does not know which topics never had a subscriber. After a power cut, one such topic held up the siren behind it until that expired. That was worse, so both were undone. A fix needs those topics in stored state.

**Cost.** One idle connection for each host and login.

**Test.** `TestAnOutputThatHasYetToPublishNoticesItsBrokersRestart`, which failed before.
