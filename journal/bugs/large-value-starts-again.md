# A large value never crossed a client's connection that kept breaking

**Found by** reading the code, when [blobs](../blobs.md) were built.

**How it showed.** Over connections that each broke after 600 KiB, a client sent 1.7 GiB in a minute, and its first value of 3 MiB ended as unknown. A reader's connection had the same flaw.

**Cause.** A value is one frame, and both ends threw away a frame that was cut short.

**Fix.** Whoever reads a large frame keeps what came, and offers its length and checksum on the next connection (`client/protocol/large.go`). The writer leaves those bytes out if they are the start of its value.
The same three values now cross in 1.1 to 1.4 times their bytes, and come back in 1.02 times.

- A host makes the offer in its first hello, and a client in its request to follow, so it costs no round trip. An older peer ignores an offer and makes none, so no version is needed.
- A host keeps a whole frame too until it is answered, since the receipt may be what is lost.
- The host often has not noticed the break. So the new session copies from the old one while that still waits, and then ends it, which frees its turn.

| Option | Why it lost (by reading the code) |
|---|---|
| Small frames for the pieces, each acknowledged | Every large value would pay for it, and a piece still needs a place to wait. |
| Writing the pieces into the blob's file | That would outlast the host's restart, but a blob has no name or reservation until it is whole and checked. |

**Cost.** A host holds up to 32 MiB from ended connections, for 30 s. The oldest makes room for the newest, so three clients whose largest values keep breaking together can still undo each other's progress.

**What stays.** A send starts again if the client moves to another host, and so does an HTTP request. A reader goes on at any host.

**Tests.** `TestLargeValuesCrossConnectionsThatKeepBreaking`, which failed before, `TestAValueGoesOnFromAnyByteButNotFromAnothersStart` and `TestBrokenUploadsAreKeptForTheirOwnClientWithinBounds`.

**Still open.** No fix has been tried for HTTP, a change of host, or three clients. The test covers only the last. `TestThreeClientsEachKeepABrokenUpload` is marked to fail.
