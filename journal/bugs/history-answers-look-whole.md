# A history's answer was incomplete or altered, and did not say so

**Found by** two independent testers (models), on histories and on ordinary files.

| How it showed | Cause | Fix |
|---|---|---|
| An export lacked 30,000 values in its middle, or ended at a stale host's last value, and exited with 0. | Only the first part's `kept_since` and `stale` were heeded. | `Series.Continues` judges each later part. The Go client and the command fail, and a download breaks. |
| After the clock was set back, a step counted half of its values. | A mark of dropped values that lay ahead of the present was ignored. | The mark always counts. If it is over a day ahead, only the steps of the day before it are left out, so that a wrong year hides nothing that came since. |
| CSV in a file had `\u000d` for a line end, and an apostrophe inside a record's JSON. | It was escaped as for a terminal, and JSON was defused as plain text. | Only a terminal gets escapes, and JSON gets its own. |

A warning in the middle of an export was rejected, since a script sees only the exit status.

**Cost.** If the clock goes back by under a day, and by more than the values reach back, steps that need the values are left out until it has passed the mark.

**Test.** `TestAnExportFailsIfItsRestIsDroppedMeanwhile`, `TestAnExportFailsIfItsRestIsStale`, `TestADownloadBreaksIfItsRestIsDroppedMeanwhile`, `TestNoStepIsGivenInPartAfterTheClockIsSetBack` and `TestCSVKeepsTheValueOfARecord` failed before.
`TestAQueryInEachFormAndForEachToken` had required escapes in a pipe. It now requires the text, and `TestCSVCannotCommandATerminal` uses a real terminal.
