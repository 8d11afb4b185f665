# `exec` let options through if any word was spelt like a shell

**Found by** an independent tester (a model), on effects.

**How it showed.** With `fish` among the arguments of `ls`, a value of `--version` was obeyed.

**Cause.** Every word of the command was tested.

**Fix.** A shell counts if it is the program, or is started by a known launcher such as `env`: at once, or with `-c`.

**Cost.** Behind other launchers, such as `ssh`, a script needs `--` or `options` to be given an option.

**Test.** `TestOnlyARealShellTakesOptions`, which failed before.
