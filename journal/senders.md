# Whose values are a sender's?

**A sender's id is its secret, and a named sender's earlier values are `saved` only once a checksum has matched.**
The least recently used names are evicted, and then refused.

## The problem

The log keeps one cursor for each sender, and takes any value at or below it for a repeat. That is what makes a retry safe. It
also means that whoever moves the cursor decides which later values are reported saved and dropped. There were two ways to move
someone else's:

- Ids were consecutive, so a client with a `use` token could send under its neighbour's.
- A name matched values by position alone. A script that sent a new file under yesterday's name was told that every line was saved, and
  exited 0. A warning on standard error was all that it got, and a test expected just that.

## Ids

| Option | Why not |
|---|---|
| Record the credential that opened the sender, and check each send against it | Every send record would carry a credential, and rotating a token would strand its senders. |
| Have each host remember which session opened an id | A client carries on through another host. |
| **The id is the secret** | Chosen. It is a hash of the opener's random nonce, and no report shows it. It costs 7 more bytes in a send record. |

One bit tells these ids from a source's, so a host no longer needs an up-to-date view to refuse a client that sends for a source.

## Names

| Option | Why not |
|---|---|
| A hash of every value | The log would grow without bound. |
| One checksum, at the cursor | A shorter file never reaches it. |
| Hold every outcome until the cursor is reached | A caller that waits for each outcome before it sends the next would hang. |
| **Checksums at 1, 2, 4, 8… and at the cursor** | Chosen. A million values take 21 numbers. |

The client holds outcomes until the next checksum, so another file is caught at its first line.

## Outcomes that cannot wait

At first, held values were called `saved` when the input paused, when 16,384 were held, at a `Flush`, and before a bad line. The run
failed later, but a script that acts on each line had been told a falsehood. Now only a matching checksum says `saved`.

| Option | Why not |
|---|---|
| Say `unknown` in those four cases | An honest rerun of a long file, or through a slow pipe, would fail. |
| A checksum every 16,384 values | Grows without bound, and does nothing for a pause. |
| Wait without limit | A caller that waits for each outcome would hang. |
| **Count the held values, and say `unknown` after a pause of the whole timeout** | Chosen. A caller in lockstep waits that long once. |

Line numbers are kept as evenly spaced stretches, and a held line gives up its turn for large values, so memory does not grow with the file.
The price is that a caller in lockstep learns `saved` only at the checksums. The last of those is the value that it is likely to be unsure of.

The checksum was a CRC-32 of the values' bytes end to end. It is now 64 bits of a SHA-256 chain, which also tells where each value ends.

## More than 10,000 names

The manual advises a name for each file, so a script that sends one a minute met the limit within a week. Every line was then `unknown`.

| Option | Why not |
|---|---|
| Say `refused`, and keep the limit | True, but the script is still stopped until someone renames the input. |
| Forget the least recently used | A forgotten name would start from its first value, and save them all twice. |
| Keep old senders in the state store | Whether a name is new decides a verdict, and verdicts rest only on the books in memory. |
| **Evict the least recently used, and keep 8 bytes of its name's hash** | Chosen. New names work, and an evicted one is refused before anything is sent. |

A million hashes add 8 MB to the books, and that is the limit now. The price is that a rarely used name can be evicted by 10,000 newer ones.

## Senders as stored keys (format 4)

**The Metadata holds the few hundred senders that were used last. The rest are stored keys, and come back by themselves when they send.**

Every sender used to be in the Metadata, which each checkpoint writes as JSON on the loop. That forced small bounds, and the bounds were enforced by
evicting the least recently used sender whether or not it was alive. With 8,000 live senders, each reopening evicted the next, and a `send` to another
input waited 6.3 s in our run (17 to 27 s on a busier machine, with up to a fifth of the values refused).

| Option | Why not |
|---|---|
| Refuse the 4,097th sender | The log cannot tell a live sender from one whose client crashed, so a few thousand crashes would lock everyone out. |
| Raise the bound | The checkpoint grows with it: 12.7 ms and 1.4 MB at 10,000. |
| Store only named senders, when they close | A client that crashes never closes, and it leaves the unnamed ones to evict each other. |
| Store every sender, with no cache | Each send would decode and encode one: 22.7 µs against 4.1. |
| **A cache that a record trims** | Chosen. |

The leader writes `ShelveSenders` when the Metadata has 512, and `ForgetSenders` when a pool on the shelf passes its bound. So both policies are outside the
judge, and can change without a version. An old log has neither record, and no shelved sender, so its sends get the verdicts that they got. Only `OpenSender`
needed a new field, because its old form evicts.

A deploy used to walk all senders to rename their inputs and note changes of type. Shelved ones are keyed by a *register*, which the deploy renames in their place,
and they catch up on types when they return. One step is enough for that, since a shelved sender has sent nothing in between.

| `BenchmarkManyNamedSenders`, 10,000 senders, one run | In the Metadata | Shelved |
|---|---|---|
| Beginning a checkpoint, on the loop | 12.7 ms | 0.018 ms |
| Its metadata | 1,408,898 bytes | 1,165 |
| One send, if the sender is shelved again after each | 4.1 µs | 22.7 µs |

With 8,000 live senders, all 120,600 values were saved, and the other input waited under 0.05 s.

The test runs two Bodies through the same random opens, sends, renames and changes of type, shelves at random in one, and compares all that clients are told. It found one
difference, which is harmless: a type that changes and changes back leaves no era in a shelved sender. The simulator keeps one sender in memory, so nearly every simulated send takes this path.
