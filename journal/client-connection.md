# One connection for a client's streams, and a host that keeps nothing for it

**A client has one upgraded connection, and keeps all the state that it needs to carry on elsewhere.**
Its beats were replaced by [the one detector](failure-detection.md), and its sending by [waves](client-path.md) in [send order](send-order.md).

## Problem

Recovery time is measured at the client, and the lost host may be the client's own. The reference workload has about
25 senders and 25 receivers. Whatever a client does on losing its host is added to every recovery.

## Options

**A JSON-lines request per sender and receiver.** It is what `curl` needs anyway. But each stream notices the loss by
itself, a move costs 50 TLS handshakes, and each round costs a system call per stream. Not built as the main path, so
there are no figures for it.

**One upgraded connection, with the sender's state on the host.** The host would have to hand that state on, which a
dead host cannot.

**One upgraded connection, with all state in the client.** Chosen. The host only checks frames and passes them to the
gateway. The JSON-lines routes run this same client inside the host, over a pipe, so the rules for outcomes exist once.

## Decisions within it

- **The host beats; the client does not ping.** That is half the messages, and a ping would wait behind a 16 MiB upload
  and make a healthy host look silent. It beats only as often as the client needs, since ten a second to everyone were most of an
  [idle host's CPU](idle.md). Pledges that doubled up to 2 s came first, and left an idle reader waiting that long. [Failure detection](failure-detection.md) has what replaced them.
- **Only time spent waiting in a read counts as silence**, and a second read follows it, in case the client was itself starved.
- **The old connection stays until a better one has said hello.** If no other member answers and the host speaks again,
  nothing has to be sent twice.
- **Nothing new is sent while a batch is in doubt.** Saving a later value would make the doubtful one lost. This costs
  one more commit in each recovery.
- **A batch in doubt is never sent under a new sender id.** The first draft gave up on such batches when it heard that
  the sender was evicted, and so missed those still in flight, which a broken link would then have sent under the new
  id, perhaps twice. Each batch now remembers the id that it went under.
- **A sender that waits for room also waits out overload.** At first every "overloaded" became `refused`, so a file's
  line was refused only because the 16 MiB line before it was still unsaved. Retrying alone would not do, as a pipelined
  later batch could be admitted first and make the earlier one lost. [Send order](send-order.md) has the cure.
- **HTTP `recv` acknowledges nothing by default.** A write to a socket is no evidence that anyone read it.

## Leaving a host that still answers

A client whose host had lost the majority dialled all others in one race, and gave it up after 500 ms so that a silent
member could not delay the next. A hello takes up to four round trips, so at 200 to 300 ms each no race was ever won:
values waited until the cut healed, 11.6 to 14.8 s. Every earlier test of this had near members.

Now each member is asked by a scout of its own (`client/scout.go`), whose answer counts whenever it comes within the
dial's 3 s. A longer race was not built: it would let one silent member delay the second look that follows an election.
A distant member that is still electing is listened to rather than dialled again; a near one is dialled again, which is
sooner than its next beat.

That alone seemed to cure a cut of the one link between the client's host and the leader too, but only because earlier cuts
had moved the clients away. Such a host is back through a relay a second after it notices, just before a scout's answer, and
the client stayed on a path twice as long. Now it leaves a host that lost a leader which went on leading.

The longest wait for a small value, with five hosts in network namespaces 200 to 300 ms apart and cuts of 8 s, on a shared machine:

| | Before | Scouts | And leaving a host that strayed |
|---|---|---|---|
| The client's host is cut off | 11.4, 11.6 s | 4.0 to 4.2 s | |
| Its link to the leader is cut | 6.1, 6.3 s | 4.2, 6.8 s | 3.8 to 4.6 s |

## Measured

Single runs on a shared 32-core VM with a load average above 40, so rough.

| | |
|---|---|
| `go test -bench SendToReceive .`: one host and its client in one process, 64-byte values, each saved and received | 1.7 µs a value of wall time, 2 allocations |
| `bodylab bench --duration 6s --losses 2 --rest 2s`, the client's host being the leader: killed | 76 ms |
| the same, paused | 382 ms |

In that run, at 5,000 inputs a second, the client's process used 127 µs of CPU per input, its load generator and checker
included. The largest part of the client's own share was the system calls of writing at once. These figures are from
before the client gathered its writes into waves (`client/wave.go`).
