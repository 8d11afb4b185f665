# One client's keys shut out every client of a home with room to spare

**Found by** an independent tester (a model), on real hosts. It came with [the five minutes that a key lasts](examples-use-up-names.md#a-young-key), and was in no release.

**How it showed.** A lone home took 1,000 keyed webhooks a second. From 250 s on it refused 55,142 of them, and every send of a quiet example client under another token.

**Cause.** A Body kept at most 250,000 young keys, whatever its room, and then refused everyone.

| Option, all argued but the last | Verdict |
|---|---|
| Forget young keys again | A repeat would enter twice. |
| No bound but the five minutes | Keys do not count toward the limit, so a tenant could pass a small `allow disk` by hundreds of MiB. |
| Count keys as state | A busy client would fill the Body, which refuses even sends without a key. |
| Store each key's credential, and count them in the log | It is exact across elections, but needs new stored fields for a policy that no verdict depends on. |
| **Room by the Body's limit, and equal shares once that is full** | Chosen |

**Fix.** Keys have room for a quarter of the limit at 512 bytes each, and for at least 250,000. That is 2,097,152 by default, or 7,000 a second.
The leader counts what each credential has opened, and starts again every five minutes. While the room is full, it refuses a new key only to one that has had the room divided by the number of those credentials. A repeat is always served, and no young key is forgotten.

**Cost.** The room is a soft bound. A new five minutes or an election gives each credential a fresh share, and a late one gets its share on top of what others have taken. Clients that use one token share one share.

**Test.** `TestKeysAreRefusedOnlyForWantOfRoomAndOnlyToTheCallerThatTookIt` fails with the former rule.
