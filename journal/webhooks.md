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
so that counts as giving up only once the connection has also been silent for a second.
