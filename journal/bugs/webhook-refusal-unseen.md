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

**Test.** `TestTheOwnerHearsOfARefusedWebhook` and `TestRefusedWebhooksCannotFillABody`, which failed before.

## A refusal that cannot be saved at once

A 503 was only in the log, since without a majority nothing can be saved. So was a 400 at such a time.

**Fix.** The host counts them for each input, and saves one `Refused` with the count and the last value as soon as it can, at most once a minute (`api/refusal_tally.go`).
A record for each request was not built, since a device that keeps trying one value would use up the input's 100 reports.

**Cost.** `health` fails until `dismiss` even if the device sent its value again, since the host cannot tell. A report whose saving is in doubt is made again, so a refusal can be told twice.

**Test.** An earlier test was marked to fail, and passed once the mark was taken off. `TestTheOwnerHearsOfWebhooksThatFoundNoMajority` replaces it, to check the count and the value, and to wait for the report instead of for 2 s.
The chaos runs now allow this report in `errors`, once a webhook has gone without a 200.

**Still open.** The count is in memory, so a host that stops first leaves only its log. To keep it in the host's folder has not been tried.
A bad token leaves no trace, and must not reach the Body, or strangers could write to it. A line in the host's log has not been tried. Nor is a 504 counted, whose value may have entered.
`TestTheOwnerHearsOfARefusedWebhookAfterItsHostRestarts` is marked to fail.
