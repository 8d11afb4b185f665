# `coop revoke` left a stolen host where it was the remote holder

**Found by** an independent tester (a model), on co-ops and shared hosts.

**How it showed.** A host was a member of one home, and the remote holder of another. `coop revoke` removed it from the first and exited with 0, while it went on getting the second's data. `coop keep` did not find a remote holder either.

**Cause.** A summary lists the remote holder apart from the members, so that no client dials it. The jobs that look for a host read only the members.

**Fix.** Those jobs look among all of a Body's hosts. A survey still believes only members. `coop replace` refuses to replace a remote holder, and says how to do that by hand.

**What lost,** on paper. Replacing it like any other host would make its heir a full member, with an owner's rights.

**Cost.** A broken remote holder is replaced in each home by itself.

**Test.** `TestTheOperatorKeepsAndRevokesARemoteHolder`, which failed before.
