# A device that only pings can lose its will to a neighbour

**Found by** an independent tester (a model), with a record of requests. It is still open, and `776ca872` does not have it.

**How it shows.** Two detectors share a will. The second connects during an election. The first has its pings answered for 20 s, and then dies. Its will is withheld, and a report says falsely that its host was lost.

**Cause, from reading.** Since `62d35ddb`, a new client with the same will stands for each connection that was out of the leader's reach when it came, until that connection speaks again.
But a host answers pings itself, so the leader never hears such a device speak.

**No fix has been tried.** A host could pass on each connection's first ping after it has found a leader. The rule stays, since the one before it marked connected devices offline without a report.

**Test.** None shows it yet.
