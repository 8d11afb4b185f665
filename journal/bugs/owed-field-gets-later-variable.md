# A second deploy worked out an owed field with a later variable

**Found by** an independent tester (a model), with a record of requests.

**How it showed.** A map read a variable, and its results waited for a combine that had no host. One deploy edited the map. The variable then changed, and a second deploy added something unrelated. Once the combine ran, its field was worked out with the later variable.

**Cause.** A kept slot that values were on their way to was left out of its debt, and was filled from the last deploy's picture. Only that deploy had noted which values were ahead.

**Fix.** Each debt keeps which values were ahead of it, and [takes its turn at its own deploy](presents-go-astray-in-an-absence.md). It has no cost beyond that fix's.

**Test.** `TestAFieldThatIsOwedAnEditGetsTheVariablesOfThatDeploy`, which failed before.
