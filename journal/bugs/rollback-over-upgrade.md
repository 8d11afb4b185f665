# A rollback to a program from before the upgrade kept migrated state, and forgot senders

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Under the last release, a `migrate` turned degrees into tenths, and a later deploy tidied it away. After the upgrade, a rollback to the first program
asked nothing, and 215 tenths became 215 degrees. With `renamed_from`, a named sender's lines entered twice.

**Cause.** Only deploys of format 3 write a lineage. Without one, the rollback compared the attributes of just two programs.

**Fix.** The programs between are all kept, since the oldest go first. The deploying host retraces the lineage through them (`handover.Retrace`), by the rule that matched them at the time,
up to the first that has one. The rollback then asks about migrated state, and undoes the renames.

**What lost.** Asking about all state would make every such rollback discard it, and would not save the senders.

**Cost.** Such a rollback reads up to 20 programs. One that was deployed twice is listed only at its later turn, so a component that only its earlier turn removed counts as kept.

**Test.** `TestALineageIsRetracedFromThePrograms`. The whole path was checked with the tester's script and the released build.
