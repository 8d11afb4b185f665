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

## The commands in full, and their times

| `list` | Shows each Body's health, program and versions, and names the members that are down. It exits 1 for a trouble, or for a holder that is down and not known to sleep. An enrolled home that has not admitted the key shows only which members are up. |
| `list --visits` | Shows only those where no member answers, or the trouble comes with a member that is down, a bad disk or a copied one. The metric is `bodyline_body_needs_visit`. |
| `deploy PROGRAM --all` | Deploys in growing waves, and stops at any trouble. It skips a Body that runs its household's own program. |
| `agree` | Is for a household, on its own host. It lets the next rollout replace the program that runs now. |
| `upgrade BINARY... --all` | Rolls [signed binaries](../docs/upgrading.md#with-one-command) out to the hosts in growing waves, and goes back at trouble. |
| `replace MEMBER NEW-NAME --dir NEW-HOST` | Swaps a host in all its Bodies. Its tokens end, unless you give `--keep-tokens`. |
| `revoke MEMBER` | Removes a host from all its Bodies, as [stolen](../docs/access.md#a-stolen-device). The members that it let in become unconfirmed. |
| `keep MEMBER` | Confirms such a host in all its Bodies. |
| `backup PLACE --recipient KEY --all` | Gives each Body a schedule of [backups](../docs/backups.md). |
| `metrics --listen HOST:PORT` | Serves every Body to Prometheus, by plain HTTP. Alert on `bodyline_body_healthy == 0`, which holds whenever `list` would exit 1 for that Body. |
| `forget --select …` | Stops listing unreached Bodies. One that has a majority again is listed again if it shares a host with a listed one, or after `add`. |

`--select KEY=VALUE` limits a command to the Bodies with that label. A command that leaves any Body unreached, failed or skipped exits 1; run it again to resume.
A Body without a majority counts as unreached. `replace` and `revoke` report every unreached Body, since the host may have joined it; `forget` those that have ended.
A rollout stays stopped while a Body that was given the program is silent.

A rollout replaces only the text that the same operator's folder last sent to that Body. So a deploy, an edit or a rollback at home stays until the household runs `bodyline coop agree`.
If the homes have the co-op's program from another folder or an older release, run `coop deploy` once with that very text and `--adopt`.

`replace` removes the old host once the new one is in touch with the Body. The new host then offers what the old one did, except `exec` and whatever the old one did not
[allow](../docs/access.md#what-a-body-may-use-on-a-host) when `coop` last reached it. A host that is a member already keeps its name, and a Body of two members still has two afterwards.
The old host's [first Body](../docs/access.md#what-a-body-may-use-on-a-host) becomes the new host's first, unless the new host has one already. The new host can stand in as a holder wherever the old one could. If `coop` never reached the old host, all its Bodies count as later ones.

With 100 and 1,000 Bodies on loopback, `list` took 0.06 and 0.3 s, a scrape 0.04 and 0.5 s, `revoke` 0.2 and 0.6 s, and `replace` 0.5 and 1.2 s. Deploying to half of
them with `--soak 1s` took 3.2 and 7.6 s. That is one run each of `go test ./e2e/coop -run TestCoop -v -coop-bodies N`, on a 32-vCPU VM.
