# `coop deploy` skipped the deploy that an upgrade calls for

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** After an upgrade to version 5, `coop deploy` of the same text said "unchanged" and exited 0. So a co-op's homes got none of the fixes that need a program to be deployed again. Setting 5 minutes still gave 5 seconds.

**Cause.** A rollout compared only the text. A program also has a language, which is the Body's version at its deploy.

**Fix.** A host's summary says if the program's language is older than the Body's version, and a rollout then treats that Body like one with another text.

**Cost.** One optional field in the summary.

**Test.** `TestARolloutDeploysTheSameTextAgainAfterAnUpgrade`, which failed before. Its first draft compared the programs' names, which are equal, and so failed with the fix too.
