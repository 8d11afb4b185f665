# A backup waited for a checkpoint that had been given up

**Found by** a reviewer (a model), by reading.

**How it showed.** In a test of the replica alone: a backup never got its image if a copy of the state was installed while its checkpoint was being written.

**Cause.** Those who waited for a checkpoint were forgotten with it.

**Fix.** They wait for the next.

**Cost.** None.

**Test.** `TestABackupOutlastsTheCheckpointThatASnapshotOvertakes`, which failed before.
