# An abandoned tap was applied later, over a newer value

**Found by** an independent tester (a model), on the page.

**How it showed.** Off was tapped on a paused host's page, which gave up after 25 s. On was tapped elsewhere, and saved. When the first host woke, it saved Off.

**Cause.** The request waited in the host's socket, and its timeout began when the host read it.

**Fix.** The page learns the host's own clock from each poll, and gives each tap a deadline by it, 10 s after the tap. Past that, the request's caller counts as
gone, and the gateway passes nothing on for it.

**What failed.** Noticing that the client has hung up is not enough: a phone that has left the network says nothing. A named sender for each page cannot fence
another page's tap. The calendars of a phone and a board differ too much for a deadline by either.

**Cost.** Two headers. A tap that the gateway has already passed on can still be saved later, and is reported as unknown.

**Test.** `TestATapThatIsOverdueWhenItsHostReadsItIsNotSaved`, which failed before. It ages the tap by the page's clock, in place of a long pause.
