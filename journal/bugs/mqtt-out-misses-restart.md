# After a move or an edit, an output missed its broker's restart

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** The host of an `mqtt_out` was killed, and later the broker restarted. A command that was sent before the lamp had subscribed again counted as done, where it should have [waited](mqtt-out-unheard.md).

**Cause.** A host learns of a restart by losing a connection, and had none until its first publish. It also had none after a refused publish, or after another output with the same login had left.

**Fix.** An output connects when its tenure begins, and again after it has closed a working connection. Shared connections are closed only with the last such output.
Treating every first contact as a return would have sent a message for a topic that nobody reads to `errors` after each move. The broker's own uptime is not offered by all brokers or to all logins.

**What is left.** A restart that is over before the host takes the output up, and that none of its probes met, goes unseen. An unheard message is then listed only as a possible loss.

**Cost.** One idle connection for each host and login, from the start instead of from the first publish.

**Test.** `TestAnOutputThatHasYetToPublishNoticesItsBrokersRestart`, which failed before.
