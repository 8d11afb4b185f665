# Many Bodies with one credential

**Decision.** An operator is a TLS key that each Body admits as a token. `bodyline coop` finds Bodies by asking hosts, and keeps no progress: each
job compares what the Bodies say now with what is wanted.

## The problem

A trial of 50 Bodies needed a shell loop and an owner token for every job. Nothing said which Body ran which program, and Prometheus needed a job for each host.

## The credential

| Option | Why not, or why |
|---|---|
| A file of one token for each Body | Works today, but is 12,000 secrets, and a new Body needs its token carried to the operator. |
| One bearer secret, enrolled everywhere | Every host that is shown it can use it in every other Body. In a co-op, hosts belong to different households. |
| A signing authority that hosts trust | Hosts, not Bodies, would decide, and a Body could not end the access alone. |
| **A key, listed as a token** | Only the public half travels, and listing, roles, issuers and revocation exist already. |

A token holds the hash of its secret, and a key is the hash of a public key. Without the `is_key` flag, anyone could have sent the operator's public key as a bearer secret.

Tokens end with their issuer, so revoking the host that had admitted the operator locked the operator out in the middle of the job. Exempting keys would let a stolen laptop
admit a thief for good. So only the key that asks for the removal is spared.

## Resuming

A journal of finished steps can disagree with the Bodies, for instance after a deploy whose answer was lost. Reading the present state cannot. That needed a
name for a program that is equal across Bodies. The program's hash is not, because it covers the edit that led to it, so `GET /v1/bodies` gives a digest of the text.

The first draft checked only the wave that it had just deployed. Running it again would then have passed over the troubled first wave as "unchanged" and gone on.
It now checks every selected Body that has the program, before each wave.

That was not enough for Bodies that cannot answer. The inventory now also holds the program that each was last sent, and the key that an unfinished `revoke` or `replace` meant.
Neither says that a step is done, so neither can make a job skip one. See the bugs of [a rollout](bugs/coop-deploy-goes-past-trouble.md) and [a revocation](bugs/coop-revoke-skips-unreached.md).

The options were reasoned about; only the chosen ones were built.
