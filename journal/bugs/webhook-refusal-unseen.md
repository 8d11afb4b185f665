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

**First fix.** The host counted them in memory for each input, and saved one `Refused` with the count and the last value as soon as it could, at most once a minute.
A record for each request was not built, since a device that keeps trying one value would use up the input's 100 reports.
That left three faults. A restart erased the count. `health` failed until `dismiss`, though most devices send such a value again. And a 504 was not counted, nor a bad token: a revoked one got 401 three times with no line in the log.

**Fix.** The counts are in the host's folder (`host/hooktally`), in three sorts.

| Sort | Becomes | Why |
|---|---|---|
| At fault, but could not be saved then | A failed value | It is certainly lost. |
| 503 or 504 | A possible loss, by the record `Unconfirmed` of version 6 | The host cannot tell whether the device tried again. An input has one entry, whose count grows, so a day's outage pushes no other report off the list. |
| A bad token, for an input that exists | A trouble of that host alone | Strangers must not write to the Body. It has the kind `failed`, which an upgrade's trial takes for an event. |

A tally's first webhook is written at once, and before the answer if its token is good. Later ones wait up to a minute, or for a clean stop, so a flood costs one write a minute.
To sync each was not built: an overloaded host answers 503 most, and those syncs would compete with its log's.
We first wrote the last counts when the API closed, which is after the Bodies have stopped, and the restart test got 1 for 2. The Body's own end now writes them.
We also first took every request that was not let in for one with a bad token, though a busy host turns good ones away there too. The token itself now decides.

**Cost.** Anyone who can reach the host and knows an input's name can make its `health` fail; the trouble gives their address. Other members do not show it. A report whose saving is in doubt is made again, so a refusal can be counted twice.

**Tests.** `TestTheOwnerHearsOfWebhooksThatFoundNoMajority`, `TestTheOwnerHearsOfARefusedWebhookAfterItsHostRestarts`, `TestTheOwnerHearsOfARefusedWebhookAfterItsHostIsKilled` and `TestTheOwnerHearsOfWebhooksWithARevokedToken` failed before.
