# A `.csv` file without `line` got apostrophes inside its JSON

**Found by** a model, as a lead, which a test then reproduced.

**How it showed.** `[1,-2]` was written as `[1,'-2]`, which is no JSON, and `["a","=A1"]` as `["a","'=A1"]`.

**Cause.** The guard against [formulas](../text-and-numbers.md#formulas) took every line of such a file for CSV.

**Fix.** In a line of JSON, a mark in a string that could begin a cell is written as an escape, such as `\u003d`. The value is the same.

**What lost.** Leaving JSON unguarded. A spreadsheet still splits it at commas, and would run a sender's text.

**Cost.** A spreadsheet may show a cell such as `-2]` as an error. Lines that were written before stay as they are.

**Test.** `TestJSONInASpreadsheetsFileKeepsItsValueAndHasNoFormula`, which failed before.
