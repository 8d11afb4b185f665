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

**Cost.** A host holds the uploads of ended connections for 30 s. They take up to 32 MiB on a small machine, 48 on one with 1 GiB, and 160 at most.

**What stays.** A send starts again if the client moves to another host, and so does an HTTP request. A reader goes on at any host.

**Tests.** `TestLargeValuesCrossConnectionsThatKeepBreaking`, which failed before, `TestAValueGoesOnFromAnyByteButNotFromAnothersStart` and `TestBrokenUploadsAreKeptForTheirOwnClientWithinBounds`.

## Several clients at once

The oldest upload made room for the newest. So three clients whose largest values broke in turn undid each other's progress for ever.

**Fix.** The unfinished upload that has come furthest now always stays, beside the newest, so one client after another finishes. The room also grows with the host's memory.
A first form kept the newest among equals, and none of four clients ever finished, since each connection carried as much as the last.

**Cost.** The furthest upload keeps its room for its 30 s even if its client is gone. An independent tester (a model) measured 15 to 18 s for two other senders on a small host, where they had taken 8 to 9 s.

**Tests.** `TestMoreBrokenUploadsThanASmallHostCanKeepAllFinish` and `TestThreeClientsEachKeepABrokenUpload` fail without the fix.

## Still open

Neither of these was built, for the reasons below.

- **Another host.** Only the first host has the start of the value. If it is lost, those bytes are gone, unless every upload is copied to others before it is whole and checked.
  Hosts could hand a start over when only the client's way is cut. `TestALargeSendGoesOnAtAnotherHost` plays that case, and is marked to fail. The value is saved, and crosses 1.8 times.
  A host offers what it has in its first hello. To ask the former host first would delay that hello in the usual case, where that host is dead, and so every recovery. The hand-over would need a later offer and a new request between hosts, to spare one repeat.
- **HTTP.** A plain client repeats its request from the first byte. If no connection carries the whole value, its last byte never reaches any host, whatever hosts keep. So no test could pass. Use `bodyline send` or the Go client on such a path.
