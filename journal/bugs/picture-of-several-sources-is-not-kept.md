# A tile lost the picture of an output with several sources

**Found by** the developer (a model) who [fixed it for one source](page-says-what-is-not-so.md).

**How it showed.** With `display "door" { from = [a, b] }`, the door's tile said "The last picture is not kept" once a screen or a reader had taken the picture.

**Cause.** A tile's keeper reads one connection, and is named after that.

**Fix.** Each source gets a keeper, and the page shows the picture that its keeper took last. One keeper with all the connections would have been a further join, which `check` could refuse, or which could make other sources wait. The price is one kept picture for each source.

**Test.** `TestATileKeepsTheNewestPictureOfSeveralSources` failed before.
