# A space in the query of a constant `url` went out bare

**Found by** an independent tester (a model), on connectors.

**How it showed.** `url = "http://plug/cm?cmnd=Power On"` sent a malformed request line.

**Cause.** Go escapes a path, but keeps a query as written.

**Fix.** Such a space is sent as `%20`.

**Cost.** None.

**Test.** `TestASpaceInAConstantQueryIsEscaped`, which failed before.
