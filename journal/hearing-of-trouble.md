# Hearing of trouble

A house failed in silence. A program could not read `errors`, troubles or members. A smoke alarm whose secret was on one host read "survives the loss of 1 more holder", and was refused when that host was killed.
The manual is [alerts.md](../docs/alerts.md).

## The streams

Each is an input that the outline declares when something reads it, and that clients cannot send to. Feeds, deploys, order, `why` and `bodyline test` then needed nothing new.

| Option | Verdict |
|---|---|
| A source on a host that polls `status` | Not built. A source that moves reports losses, and the host that dies may be the one that watched. |
| Edges on the error stream itself | Not built. It is JSON with values of up to 16 MiB and has one reader's cursor, so the alert would hold errors back or lose them to `errors-keep`. |
| **The judge appends a short typed copy with the record that saves the failure** | Chosen for `errors`. It is exactly once for free, and independent of the output. |
| The judge derives troubles from plans | Not built. A plan follows every blip, and the waits would be fixed for good by the version. |
| **The leader writes `Tell`: the news, and all that has now been told** | Chosen for `troubles`. The next leader compares the facts with that list. Waits and wording stay outside the judge. |

No alert may feed itself. Hiding from each stream only what it reaches leaves a ring: the alert for errors sticks, which is a trouble, whose alert fails, which is an error. So `troubles` also hides what `errors` reaches.

A fixed wait of 30 s lets a link with a period of a minute send 2,788 values a day. Holding the end back, four times as long at each relapse, gives at most nine for every period from 31 s to 59 min (`TestNoRhythmOfFlappingFloods`).
The end carries the sleeper flag of the beginning. Otherwise a Pi that was off for five minutes would return as a sleeper, and the owner's filter would drop that.

`TestAProgramHearsOfEachTroubleOnce` checks both streams in the simulator, through lost leaders and a deploy. It passes 50 seeds, and fails if the judge forgets what was told, at once or at a deploy, or lets an alert hear itself.

## The notice of an outage

It is an attribute of `notify`, and not a setting of the Body or of each host. The URL, secret, certificate, allowance and probe are then those that the owner already uses, and every host has the program ([almost](bugs/outage-notice-after-deploy.md)).
An outage is named by the last epoch, which cannot change without a majority. A host announces the epoch for which it knows that a notice has gone, and keeps it in a file.
The notice first lived in `component.Instance`; its 8 bytes took 200 components past the memory that `TestLoadKeepsNoSyntax` allows, so it is an interface of the effect.

Comparing a laptop's addresses with those in the log would tell that it has left, but many networks use the same numbers. So a sleeper sends only beside a member that stays on.
The simulator does not play this notice, which touches no saved state. Real hosts do, against ntfy 2.21.0 from conda-forge, which installs in about a second: with the leader killed the server got one notice, and with a second host killed one more.

## What stops

Only the leader has each member's reasons. Pushing them down would cost every recovery of every Body, for a report that few read. So `status` and the page ask, and surveys of a fleet do not. The leader needs 42 µs for 200 components on five hosts, and 3.7 ms for 10,000 (`BenchmarkSoles`, where most have a need).

## Secrets

The client gives a secret to each member itself. Passing it through hosts would reach those that only dial out, and keeping it for an absent member would mend that too, but either leaves it with a host that the owner did not choose.
A host whose operator has narrowed the Body refuses, because `secret_env` would let the owner set the environment of an allowed command.

## Vouching on the page

A browser could be no more than a user, and a token cannot be saved during the wait. So a link may now be an owner's, and a visit from such a link vouches as its issuer.
The first browser test found that a new link was ignored without a majority if the browser had any sign-in, which is just when an owner needs a better one.
