# Webhooks

**A webhook takes only a token with the role `hook`, which is good for the one input that it is named after and for nothing else.**

Switches and doorbells put the token in the address, often without TLS, so assume that it leaks. At first a webhook took a `use` token, with a warning.
Whoever read the doorbell's could then send to the lock's input, and read and acknowledge every output.

| Option | Why not |
|---|---|
| A warning | The default stays unsafe |
| A role that sends to any input | The doorbell still opens the lock |
| A list of inputs in each token | A new stored field, for a device that has one input. The name says as much |

Devices that share an input share its token, which is the cost.

A device reads only the status, so two more defaults gave wrong results. A JSON decoder stops after one value, so `21,5` was saved as 21; now anything
after the value is refused, on every route. And every refusal was a 400, on which senders give up; now only a value that does not fit its input is, and the rest are 503.

A value whose fate is unknown is 504, since 503 invites a repeat ([the bug](bugs/webhook-503-repeats.md)). A device may close its half of the connection before the answer,
so a close within 100 ms of the request counts as giving up only after a second ([the bug](bugs/abandoned-webhook-is-sent-again.md)).

## A lasting sender

Each webhook opened and closed a sender of its own, which is three commits, and only 256 could be under way. **Now the webhooks of one token share a sender while they keep coming, and the rest wait for a place.**

Three hosts and the load shared three cores of a busy machine. Each device kept one request of 64 bytes in flight, into a keyed `fold`. Cells are single runs, or two runs of 2 s. They are from before each webhook [asked the leader first](bugs/abandoned-webhook-is-sent-again.md).

| | A sender each | A shared one |
|---|---|---|
| 200 devices | 3,060 and 3,190 a second; p50 61 ms | 15,100 and 16,200; p50 12 ms |
| One device, p50 | 4.9 ms | 1.8 ms |
| 1,000 at once | 744 got 503 | All saved in 0.21 s |
| 1,000 at once, each with an `Idempotency-Key` | 744 got 503 | All saved in 0.73 s, by waiting alone |

Opening a sender had done more than it seemed to. It showed that the host had a majority, so a refusal could be a plain 503, and it fetched the input's present type.
So the shared sender ends a second after it last had a value saved, and a value that it refuses is tried again with a sender of its own. The price is that for one second after a host is cut off, a busy token's
webhooks may get 504 where they got 503. A request with a key is a named sender, and a large one would hold the others up, so neither shares.
