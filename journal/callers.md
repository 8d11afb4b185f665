# The leader judges a client's request again

**Every request that a member passes on names its client's credential. One that replaces something also names a log index that was saved while the client still waited.
The leader checks both as it appends.** A refused command never enters the log, so no rule of the ledger changed.

A member may have slept between reading a request and passing it on, or have been stopped before reading it. Its View then admits revoked tokens, what it reads is old, and its client may have given up and done something newer elsewhere.

## The argument

1. The member asks the leader where the log stands. The View comes down the same stream ahead of the answer, so it is up to date too.
2. It asks the kernel whether the client has hung up, and checks that the host has not been asleep or [paused](bugs/request-outlasts-a-pause.md) since the request came. A client that gives up meanwhile may not be able to say so.
3. It submits the command with that index. The leader remembers the index at which each subject last changed: the settings, the labels, the program, one member, one token's name, one output's reader, one sender's name. If that is later, the command is `stale`, and the member goes back to 1.

A client that gave up before 2 is dropped there. If it gave up after 2, whatever it did next was saved after the index. A new leader knows nothing of earlier changes, so it calls every older index stale; a repeat that is already in the log is known by its nonce.

Values replace nothing, and carry no index. One that has waited for a leader is dropped if its client has gone by the time there is one.

| Option | Why not |
|---|---|
| An issuer in each record, checked by the ledger | Changes the rules of the log, and misses values and acknowledgements |
| Naming the state that a command builds on, such as the program's hash | A deploy and its rollback restore the hash, and a `set` to the present value changes nothing |
| Any record since the index makes a command stale | Plans and concurrent invites would make each other repeat, in the square of their number |
| A deadline in each request | Needs clocks that agree, and `curl` sends none |
| Telling the client to try again itself | Exact without asking the kernel, and the Go client's openings do so. Over plain HTTP every election would fail a request that it used to survive |
| Holding all operations until the leader's View has come | A round trip more in every recovery, and it misses a slow request |

## Cost

One more round trip to the leader, with no sync, for each owner's command and each opening of a reader or a named sender. A leader stream names the caller whenever that changes, in about 100 bytes.

## What is left

A host that keeps running must get the hang-up. If it is cut off from both the client and the Body, and returns within the request's own time, the client looks as if it still waited.
macOS does not say how long a connection has been silent, so there only [the gap in the host's pulse](bugs/broker-outage-keeps-old-command.md#a-doubtful-age-counts-as-old) dates a request. With Linux's two calls changed to answer as those of macOS do, `TestARequestThatWaitedOutAPauseDoesNotUndoALaterOne` passed 3 runs of 3. It has not run on macOS itself.
