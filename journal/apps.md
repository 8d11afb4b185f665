# What apps need of the API

Building a small web app on a Body showed three gaps: a browser could not follow an output with `EventSource`, any `use` token reached every input and output, and keyed state could be neither listed past 100 keys nor removed.

## Tokens that name their inputs and outputs

| Option | Verdict |
|---|---|
| New fields in `view.Token` | Not built. Code that did not read them would take the token for a full `use` token. |
| The names inside the saved role, as in `use input=a output=b` | Chosen. The core already leaves a role's meaning to the API, `history` shows the names with no new code, and whatever does not parse the role finds one that allows nothing. |

`Authenticate` refuses such a token on every route but a short list, so a route that is added later is closed to it. Filtering `status`, `values` and `why` by name was rejected: their sentences mention other components, and each new sentence would be a new leak.
The stream session checks calls, follows and acknowledgements by name. Batches carry only a sender's secret id, so an open sender stays with its input through a rename. To end it there, each member would have to ask the leader about each id after each deploy.
The list of other names that comes with "no input named" was a leak after a rename, and is left out for these tokens.

## Server-sent events

An id is `STREAM:SEQ`, which is what a watcher already resumes by, so no member keeps anything. Two things differ from JSON lines because of how `EventSource` behaves.
It knows no place until it has had an id, so a `start` event gives one; otherwise values saved during a first reconnection would be passed over in silence. It gives up for good at any status but 200, so passing failures are sent as an event.

| Signing in | Verdict |
|---|---|
| A cookie | No. Pages from any origin may call the API, which is safe only because the browser adds no credential by itself. |
| A one-time ticket | No. An `EventSource` comes back with the same address, perhaps at another member. |
| Any token in the address | No. Addresses are logged. |
| Only a `watch` token that names its outputs | Chosen, as webhooks take only a `hook` token. |
