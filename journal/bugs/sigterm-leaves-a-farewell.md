# SIGTERM left a farewell while all three holders were up

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** The third holder was remote, or a laptop that was awake. A holder that had run for 10 s got `SIGTERM`, the other holder at home was lost, and the first started again. Two of three ran and had no majority, and `status` said that one had rebooted.

**Cause.** A plain stop leaves a farewell only if some holder has been away for 10 s. The test went through all voters, its own replica among them. A host is never its own greeted peer, so it counted as away from 10 s after its start. With three that stay on there is no keeper to choose, which hid this.

**Fix.** A holder does not count itself.

**Test.** `TestAPlainStopBesideTwoHoldersLeavesNoFarewell`.
