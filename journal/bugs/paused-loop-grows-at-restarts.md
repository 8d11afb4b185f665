# Each new leader let a paused loop run on

**Found by** an independent tester (a model), on the core.

**How it showed.** A loop was paused at 18.8 MiB, with a limit of 16. Twelve restarts of the leader took it to 37.2.

**Cause.** The marks from which growth is measured were in the leader's memory, so each leader allowed another 64th of the limit. And each plan started its runners unpaused, until the leader next measured.

**Fix.** The marks are a record in the log, and a runner is told what is paused together with its start.

**What lost.** Logging only what is paused. A loop that grows by less than its allowance under each leader would never be.

**Cost.** While a Body is overfull, a record at most every 10 s.

**Test.** `TestAPausedLoopStaysPausedUnderNewLeaders` grew by 204 kB in ten terms before, and by 40 kB with only the marks saved.
