# A broker that crashed back to an older copy lost messages in silence

**Found by** an independent tester (a model), on MQTT.

**How it showed.** 50 messages that it had acknowledged were gone, and `health` passed.

**Cause.** The copy had the session, and the number at which the input left, so nothing looked wrong.

**Fix.** At each connection the input reads `$SYS/broker/uptime` as a guest, and keeps when the broker started. A later start goes to `errors`.

**What failed.** The retained uptime would answer at once, but is up to `sys_interval` old, so it serves only as the first mark.

**Cost.** A clean restart is reported too, since it looks the same. The report takes up to 10 s. A forward step of the Body's time can raise it falsely.

**Test.** `TestARestartThatKeepsTheSessionIsReported`, which failed before. `TestABrokerThatForgetsItsQueueInACrashIsReported` does the same with a real host and broker.
