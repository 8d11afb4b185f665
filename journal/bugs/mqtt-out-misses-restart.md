# After a move or an edit, an output missed its broker's restart

**Found by** an independent tester (a model), on clients and connectors.

**How it showed.** The host of an `mqtt_out` was killed, and later the broker restarted. A command that was sent before the lamp had subscribed again counted as done, where it should have [waited](mqtt-out-unheard.md).

**Cause.** A host learns of a restart by losing a connection, and had none until its first publish. It also had none after a refused publish, or after another output with the same login had left.

**Fix.** An output connects when its tenure begins, and again after it has closed a working connection. Shared connections are closed only with the last such output.
Treating every first contact as a return would have sent a message for a topic that nobody reads to `errors` after each move.

**A restart just before.** One that was over before the host took the output up still went unseen, as when both return from a power cut. An account's first connection now follows a guest's, which reads `$SYS/broker/uptime`. Under a minute counts as a return.
It is a guest because some brokers hang up on that question, and it goes first because some give a login only one connection.
At first the minute counted from that question. Another independent tester (a model) saw a siren wait 53 s behind an unheard message, at a broker that was already 65 s old. The minute now counts from the broker's start.

**What cannot be mended.** A broker that does not tell its uptime shows a new client nothing of a restart. An unheard message is then listed as a possible loss.

**Cost.** One idle connection for each host and login, and one brief one, which can delay the first message by up to 2 s. In the first minute of a broker that is new, a message that nobody reads waits, and then goes to `errors`.
The uptime is as old as Mosquitto's `sys_interval`, so a long one stretches that minute.

**Tests.** `TestAnOutputThatHasYetToPublishNoticesItsBrokersRestart`, `TestTheWaitForSubscribersCountsFromTheBrokersStart` and `TestAnOutputThatStartsJustAfterItsBrokerWaitsForSubscribers`, which failed before.
