# `--body NAME` went by old names

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** Two Bodies named `home` and `trial` were renamed `old` and `home`. Even after a restart, `send --body home` and `backup --body
home` succeeded on `old`.

**Cause.** Commands look a name up in the host's folder. The host saved a Body's View only when one of five listed fields changed, and the labels were
added to the View later than that list.

**Fix.** The list now names what is *not* worth saving, which is the plan and what follows from it, so a new field is saved by default. `label`
returns only once this host's folder has the name.

**Test.** `TestABodyIsFoundByThePresentName`, which failed before.
