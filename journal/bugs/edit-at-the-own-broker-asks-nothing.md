# An edit at the Body's broker asks nothing

**Found by** an independent tester (a model). `78350ae1` does the same.

**How it showed.** A value waited at a block without a host, in front of an `mqtt_out` of the Body's broker. A deploy inverted that block's payload and asked nothing, so a saved LOCK went out as UNLOCK. A new topic, or a new `path` in the program's own `mqtt_in`, was as silent.

**Cause.** [The rule for waiting values](edit-overtakes-waiting-values.md) knew rewritten inner blocks by their `Sense`, and effects by the fingerprints of their actions. This effect had neither.
The `mqtt_in` was compared by whether its last value stands, which goes by its topics alone. The simulator's story edits no source, and did not draw these edits.

**Fix.** From version 7 such an effect has a `Sense`. Its topic counts too, since the program itself may hear it. Any edit of an `mqtt_in` asks while the program has yet to publish earlier values to it.

**Test.** `TestADeployAsksBeforeItEditsABlockAtTheBodysBrokerAheadOfWaitingValues` failed before, in its four cases that ask. The tester's two scripts pass.
