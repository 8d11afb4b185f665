# A flood of reports cost a leader its place

**Found by** an independent tester (a model), once.

**How it showed.** A `watch` token asked for reports of 3,000 components over 1,000 connections, with three hosts on three cores. In each of three runs of 25 s the leader's loop was called stuck, and another was elected.

**Cause.** Nothing bounded the reports under way, and each takes time on the loop and beside it.

**Fix.** A host draws up four at a time for one Body, and the rest wait up to 10 s. Its own key does not wait. In two runs of the same flood nothing was stuck, and no send took over 0.4 s.

**Cost.** That flood got about 4,000 answers, against 13,000 to 18,000.

**Test.** `TestReportsTakeTurns`, which failed before.
