# Through a symbolic link, the JavaScript client did nothing

**Found by** an independent tester (a model), on the clients.

**How it showed.** It exited 0, and sent no value.

**Cause.** It compared its own path, in which Node resolves links, with the one on the command line.

**Fix.** It resolves both.

**Test.** `TestTheExampleClientsChangeNoValue`, which failed before.
