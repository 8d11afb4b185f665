# A rollback moved the garage door

**Found by** an independent tester (a model), as a household.

**How it showed.** A retained message led through an `mqtt_in` to an `http`. A deploy removed both, and a rollback said only "added button, door". The request was made again. So it was when the input was renamed without `renamed_from`.

**Cause.** A new input reads the retained messages, and the list of effects that may act knew only present values.

**Fix.** The deploy's host lists the inputs that may be brought retained messages (`Edit.Replays`, from version 7), and the dry run names each effect behind them.
The deploy asks if such an input returns in a rollback, or reads topics of one that the same deploy removes.

| Other option (argued, not built) | Why not |
|---|---|
| A returning input skips what was retained before it left | A thermostat would come back without its last temperature, and an outside broker does not date its messages. |
| Every new input in front of an effect asks | That is how most programs grow, and nothing acts twice there. |

**Cost.** The question comes even if nothing is retained, since the deploy does not look at the broker. A program that is deployed again from its file, and not by `rollback`, has the effect named and is not asked about.

**Test.** `TestADeployNamesWhatRetainedMessagesSetOffAndAsksIfTheyMayHaveBefore` failed before, at either kind of broker.
