# An HTTP `recv` at a cut-off member stayed silent

**Found by** an independent tester (a model), as a lead.

**How it showed.** The member lost its majority, and the stream neither gave values nor ended. Its caller could not tell that from an idle output, and so did not move.

**Cause.** The client behind a stream waits out the loss of a majority, since it usually moves by itself. This one has only its own host.

**Fix.** `recv`, `watch` and `tap` end with `unavailable` after 10 s without a majority. Ending at once would have cut every stream in each election.

**Cost.** A caller with only one address must open its stream again after a longer outage.

**Test.** `TestAStreamEndsAtAMemberThatIsCutOff`, which failed before.
