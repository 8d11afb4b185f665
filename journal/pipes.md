# What counts as read from a pipe

**`recv` hands the first 1,000 values to a pipe one at a time, and acknowledges each once the pipe is empty.** Later a backlog goes in
batches of a 64th of what has gone before, from 16 to 256 KiB. A batch is acknowledged only when the reader has come back for more, and the last value of a backlog goes alone.

## The problem

`recv` acknowledged whatever had left the pipe. But `head -1` reads all that is there and shows one line: of 50 waiting values, 49 were gone.
With `--count` it did not look at the pipe at all, so a reader that never read lost all 50.

| Option | Why not |
|---|---|
| Tell people to use `--count` | The manual did. The default lost values. |
| Acknowledge only when the reader comes back | `recv \| head -1` would give the same value for ever. |
| Always one value at a time | Exact, but each costs two wake-ups, which a backlog of millions cannot afford. |
| Packet mode (`O_DIRECT`) | The kernel drops the rest of a packet for a reader with a small buffer, such as a shell's `read`. |
| **One at a time at first, then batches that the next read confirms** | Chosen. Exact for what people type, and past that it repeats and never loses. |

## What is left

A reader that takes a value and then drops it, or passes it to one that does (`recv | cat | head -1`), cannot be told from one that used it.
No rule can mend that. To `recv`, `| sort | head -1` and `| sort > file` are the same: both read every line at once, and close the pipe after it has ended.
A rule that acknowledges the second also acknowledges the first, and one that acknowledges neither gives `recv | anything` the same values for ever.

| Looked at | Why not |
|---|---|
| Holding acknowledgements for a while, and dropping them if the pipe breaks | `cat` breaks it only at its next write, which may never come. `recv \| head -1` would repeat its value |
| Following the pipeline through `/proc`, and its exit statuses | `head` drops what it has read, and exits 0. Only the shell sees the statuses |
| Acknowledging nothing into a pipe by default | Nothing is lost, but every plain consumer gets all its values again at each start, and fills its Body |

So in a plain pipe, a value counts as delivered once the next program has read it. That is the promise, and no longer a marked bug.

## Consumers that say what they have used

Only the consumer knows what it used, and it has three ways to say so.

| Way | Acknowledged | Price |
|---|---|---|
| `recv OUT -- COMMAND` | When the command exits 0 | A process and a commit for each value |
| `recv --after N`, with `ack` | Only what the consumer names ([the bug](bugs/after-loses-behind-jq.md)) | One that never names any fills the Body, which is then reported |
| `recv OUT > FILE` | When the file [is synced](bugs/recv-acknowledges-unsynced.md) | A sync whenever `recv` has caught up |

The command form first batched its acknowledgements, as printing does. A tester (a model) then saw seven finished commands run again after a takeover.
Each is now saved before the next command starts; `TestARecvThatIsKilledRepeatsOnlyTheCommandUnderWay` failed before.

A failed command ends `recv` rather than being tried again. A service manager restarts it, and a value that can never be handled is then plain to see, where a silent loop would hide it.
`TestRecvAcknowledgesOnlyWhatItsCommandHasHandled` took the place of the marked test, which asked a plain pipe for what no rule can give.
