# A tile loses the picture of an output with several sources

**Open. Found by** the developer (a model) who [fixed it for one source](page-says-what-is-not-so.md).

**How it shows.** With `display "door" { from = [a, b] }`, the door's tile says "The last picture is not kept" once a screen or a reader has taken the picture.

**Cause.** A tile's keeper reads one connection, and is named after that.

**A fix** would give the output a keeper of its own, with all its connections. Until then, put a `merge` before the display.

**Test.** `TestKnownFaultsOfThePage`, marked.
