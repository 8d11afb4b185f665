# A restore reported hundreds of lost values as one

**Found by** an independent tester (a model), on real hosts.

**How it showed.** A script made 3,000 small values of each request, behind a thin uplink. The restored Body lacked hundreds of them. `errors` said "1 large values", and then "malformed value" for each at its reader.

**Cause.** Many small values of one step share a blob, and `LoseBlobs` counted blobs. A lost value keeps its place as no bytes, which its reader took for a malformed one.

**Fix.** The report counts the values that still wait, small and large apart. No bytes now read as "the value is missing", with the two ways in which that comes about.

**Cost.** A restore reads a stream's backlog as far as its last lost value.

**Tests.** `TestEachWaitingValueOfALostBlobIsCounted` and `TestAValueThatWasGivenUpIsMissingAndNotMalformed` fail without it.
