# A failed read is never an answer

**Every read of the store is failed in turn by a test, and bits are flipped in every file, for each way of reading.** A read gives the right
bytes or an error. A passing error sets nothing aside, and damage ends the store so that the host copies a sound one.

## The problem

Pebble keeps values of 1 KiB and more in files of their own. When one cannot be read, `Get` returns an empty value and no error, and only
`Close` tells. Empty meant absent, so a fold started that key again, and the reset was replicated over two good copies. On three hosts, a key
counted to 3 emitted 1 after one flipped bit. It now emits 4.

The old damage test flipped bits in those very files, and passed. It read only by scans, which do report the error. So each way of reading
now gets its own copy of the injured store: the first to notice would otherwise cover for the rest.

| Option | Why not |
|---|---|
| Treat an empty value as damage | Values are never empty, so it would work, but one `EIO` would set a sound store aside. |
| Our own checksum on each value | Pebble had found the damage. The error was dropped, not missed. |
| **Take the error from `Close`** | Chosen. |

## What failing each read found

There are about 200 reads from `Open` to the last value. One more was wrong: Pebble lists its folder at the very end of `Open`, and if that
fails it frees the file cache under a goroutine that it has already started, and the process dies. That failure now goes to the fuse, as failed writes do.
A failed read in the middle of a backup was called damage, which invites deleting a good backup.

The callers needed no change. The ledger keeps its first read error, and a member checks that before it sends anything or writes a checkpoint.
The simulator could only fail every read of a disk, which hides a caller that drops one error. Its story `failed-reads` now fails single reads, some 14 a run.
It passes 1,500 seeds, and with the ledger's `get` made to drop its error, 25 of 29 fail.

An error that does not pass is damage too. [A probe](bugs/state-bad-sector.md) tells a bad sector from a drive that is away.
