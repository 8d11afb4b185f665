# A send names the value that it follows

**Each batch names the last earlier value that is still undecided, and the log rejects it until that one is in.** An overload has its own code
and a time to retry. The client then sends again in order, one batch at first and one more for each round trip.

## The problem

A sender has one cursor, and saving a value moved it past whatever was missing. With several batches in flight, the leader could refuse one as
overloaded and take the next, and the first was lost with no fault at all. Five things made that rarer, and none made it impossible: a
trickle of 64 KiB in flight, two wary seconds after a refusal, a pause while any batch was in doubt, the gateway's queue behind a large
send, and refusing in stretches. The client told an overload from a full Body by the first word of the reason.

Eight `send`s of 300,000 ints into a `map` of `sum(range(600))`, on three hosts that share one core, lost 4,574 lines in one run of eight.
With the rule no run of eight lost any. That alone proves little, so the simulator's senders now fail a run on hearing of any loss.

## Which value

| Option | Why not |
|---|---|
| Always the one before | A bad line or a refused batch would block the sender for ever, or need a record to skip it. |
| The last that was sent | After an eviction the new id starts at 0, and that value never comes. |
| **The last that is undecided, or none** | Chosen. Saved values need no waiting for, and those given up must not be waited for. |

A send that follows none is the old record, so old logs are judged as they were, and sources, with one batch in flight, are unchanged.
The leader also looks for a gap when a large value is offered, counting those on their way, so that no bulk travels in vain.

## What to send after a refusal

The wrong guess was that the trickle only dodged the loss. It was flow control too. Eight senders of 2,500 values of 16 KB, 320 MB in all,
on the same hosts; two to four runs each. Bytes are what the clients wrote. The machine was shared, so no times are given.

| | Written |
|---|---|
| The trickle, which lost values | 320 MB |
| The rule alone: the whole window goes again (`958e537`) | 1,391 to 1,482 MB |
| One batch, then one more for each receipt | 500 to 535 MB |
| **One batch, then one more for each round trip** | 401 to 434 MB |

Until its first refusal a sender keeps its whole window in flight, which the trickle did not allow. What is still wasted is the price of
finding the limit by being refused. Only credit from the receiver removes that.

Refusing in stretches stays, for a new reason: the end of the stretch is the time to retry.
