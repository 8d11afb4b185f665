# `coop replace` put a host with a full disk in place of a sound one

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** In a Body of four the job said `done`, and the new host could store nothing.

**Cause.** It waited only until the new host was in touch.

**Fix.** The job fails for that Body, and keeps the old host, if the new one offers `storage` and its disk cannot give it.

**Cost.** None.

**Test.** `TestAHostWithAFullDiskReplacesNone`, which failed before.
