# A refused webhook left no trace

**Found by** an independent tester (a model), imitating real devices.

**How it showed.** A leak sensor's new firmware added a field to what it posts. It got 400, three times of three, and `errors`, `status`, `why`, `health` and the log said nothing.

**Cause.** A refusal went only to the client. A program reads that, but a device tells nobody.

**Fix.** Every refusal of a request with a good hook token passes one place. It is logged, and if the request was at fault, a new record, `Refused`, makes it a failed value of the token's input.
That covers a wrong type, a form, an unknown parameter, a wrong method or path, and an input that has been renamed. The token is left out.

| Option | Verdict |
|---|---|
| Ignore further fields | Not built. It mends one input of the kind, and hides a misspelt optional field. |
| A trouble in the host's memory | Not built. Other members would not show it, and a restart would erase it. |
| Let the bytes enter, and fail in the input | Not built. An input's stream has one type, which senders' checksums depend on. |
| **A record** | Chosen. |

**Cost.** One commit for each bad request, as for a good one. Only an input's first 100 since `dismiss` are kept in `errors`, each cut at 1 KiB, so a device cannot fill the Body.

**Still open.** A 503 is only in the log, since without a majority nothing can be saved. A bad token leaves no trace, or strangers could write to the Body.
A host could count both in memory, and report the counts later. That has not been tried. `TestTheOwnerHearsOfAWebhookThatFoundNoMajority` is marked to fail.

**Test.** `TestTheOwnerHearsOfARefusedWebhook` and `TestRefusedWebhooksCannotFillABody`, which failed before.
