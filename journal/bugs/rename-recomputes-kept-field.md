# Renaming a source worked out a combine's field again, with a later variable

**Found by** an independent tester (a model), with a record of requests.

**How it showed.** A map added a variable to each value, and a combine kept the result. The variable then changed. A deploy that only renamed the map's source changed the field in the combine, as if the last value had come after that.

**Cause.** A component does not count as edited if only the names of its sources differ. That was checked only where a direct source was renamed, and the source of such a map is its pairer. So the map counted as edited, and slots behind an edit are filled anew.

**Fix.** `readsRenamed` looks through a pairer. Renaming the variable itself changes the map's expression, and so still counts as an edit of the map.

**Cost.** None is known.

**Test.** `TestARenameDoesNotWorkOutAKeptFieldAgainWithALaterVariable`, which failed before.
