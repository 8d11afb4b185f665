# A second deploy works out an owed field with a later variable

This bug is open.

**Found by** an independent tester (a model), with a record of requests.

**How it shows.** A map reads a variable, and its results wait for a combine that has no host. One deploy edits the map. The variable then changes, and a second deploy adds something unrelated. Once the combine runs, its field is worked out with the later variable. Without the second deploy, it has the variable as it was at the edit. The map's next value puts it right.

**Cause, from reading.** A kept slot that values are on their way to is left out of its debt, and is filled from the last deploy's picture once they have passed (`Primer.Turn`). That picture has the variables of the last deploy.

**No fix has been tried.** Using the first picture is right only if no value came between the two deploys. So the slot must take its turn at the time of its own deploy, and `Turn` knows which values are ahead only for the last one.

**Test.** `TestAFieldThatIsOwedAnEditGetsTheVariablesOfThatDeploy`, which is marked as a known bug.
