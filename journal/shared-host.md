# A shared host, issuers, and a held recovery

**Decisions.** What a Body may use on a host is kept in that host's folder, for each Body, and checked at each use. A host's first
Body may use anything but `exec`, and keeps only what it has used once a second joins. A token or invite ends with its issuer, in the
judge. A recovered Body runs its program but touches nothing until its owner releases it, and what gathered meanwhile is in doubt.

These are questions of who may do what, so nothing here was chosen by a figure. Only the chosen designs were built.

## What a Body may use

On a host with 21 Bodies that offered only `storage`, one Body's owner token added `exec` to that host's offers and ran `id`. An `http`
effect sent the host's secret to a server of its choosing. Both have one cause: the host took the Body's log for its operator's word.
Offers were records of the Body, and secrets and folders belonged to the host as a whole.

Refusing such records would not do. Whoever owns a Body can run a member, and so write any record or plan. Consent therefore lives
outside the log, in `identity/premises/BODY/`, and is enforced twice. The host withdraws offers that lack consent, which gives the
planner a true reason. `Site.Dial`, `Command`, `Path` and `Secret` then refuse whatever a plan says.

### The default

A household's host and a co-op's look the same when their first Body joins. The options were:

| Default | Why not |
|---|---|
| Nothing for anyone | Every household would list its broker and each URL on each host. |
| The first Body has everything, for good | On a co-op's host the first tenant reaches loopback and the LAN for ever. |
| Everything while there is one Body, then nothing | A friend's Body joins, and the boiler stops. |
| Refuse the second join until the operator decides about the first | Safe, but breaks every script that joins, and the easy answer is "keep all". |
| **Everything while there is one Body, then what it has used** | Chosen. |

It works because each host already probes every source and effect that could be placed on it. So it has seen each address and command
of the program, even those that run elsewhere. It costs one synced write for each new one. What it misses: a name that did not resolve
at any probe, and a deploy made while the host was off. Both show as a refusal with the command to run.

`exec` is never implied, even for the only Body: a stolen owner token would otherwise be a shell on every host of the house.
Other capabilities are labels or need a folder, so `offer --member` still works for a household.

Secrets have a namespace for each Body rather than one list with grants, since two tenants will both call theirs `mqtt`.

### Network rules

An address is judged in the dialer's `Control`, after the name is resolved and before the SYN, so a second lookup cannot differ from
the checked one. A rule for a public name holds only for public addresses, or a tenant could point its allowed name at loopback.
Applying that to every name would break `hub.local` at each new DHCP lease, so names that only the local network can answer are exempt.

### Relatives

- An inviter's welcome listed the joiner's offers. Consent now comes from the joiner's own flags.
- `offer --add files` sends the whole list, with any `exec` that a token put there. Only the words typed gain consent.
  Recovery from a survivor copied its offers in the same way.
- An invite could name another Body of the host. The host took itself for removed and deleted that Body's data. It now wants an
  admission that leads back to a member it knows.
- Custom sources and effects were open to every Body on a host with that binary.
- One Body could use up the host's 256 page links.
- The backup that a survivor leaves in the host's folder was readable through an offered parent folder.

Holding is consented to like any capability ([why](bugs/token-offers-storage.md)), and a Body that has removed the host still counts as its first.

Left: a command runs as the host's user, and [only a later Body's is confined](bugs/exec-is-no-sandbox.md). Peers' addresses are [dialled without a rule](bugs/peers-bypass-network-rules.md), with only a
TLS greeting. The share of memory is stored and not enforced.

The share of disk lowers the Body's limit while that host keeps its log, which reuses the refusal at the inputs. Withdrawing `storage`
at the share was the other option, but with no one to take the seat the Body would have gone on growing.

## Issuers

`remove laptop` left the laptop's owner token good, and an invite outlived the token that made it. Neither recorded an issuer.

Checking the chain at each request would leave dead tokens in the view, and every route would have to remember to check. Instead the
record that ends an issuer deletes its whole line. The judge also refuses a grant whose issuer has gone, which closes the gap between
letting a request in and saving it.

- **Members do not end with their inviter.** The founder invited everyone, and replacing it must not empty the Body. `remove` names them.
- **Replacing a host is commoner than losing one to a thief**, and would cut off every doorbell. Ending is the default, since only that
  is safe when forgotten, and `--keep-tokens` passes the line to the caller. A caller inside the line would become its own ancestor and
  never end, so that line gets no issuer instead.
- **Format 1 tokens** name nobody. Ending them at the upgrade stops every client at once, and keeping them for good leaves the fault.
  They end at the first event that could have ended their issuer. The flag for that is new, so old records are judged as they were.

## A held recovery

A restore drill beside the living Body published each lamp command twice. A value in a `delay` at the backup was written twice, with no
doubt, since only values already at their effect were doubted.

The first idea was to leave sources and effects unplaced. Then old values wait in front of the effect, and after the release cannot be
told from new ones. So effects are placed and their drivers wait. Overdue timers fire, everything old runs into the outboxes, and
the release record marks each outbox's end as doubtful. Probes wait too, since they connect.

That is right only if everything old has arrived. `release` reads the Body's time, and waits for one saved state in which nothing
upstream of an effect has a value waiting or a timer due by then. An unplaced component with a backlog blocks it, with the reason.

I first took that for enough. It is not: of two delays in a row, the second starts afresh at the recovery, though the old Body finished
both long ago. A queue drains late in the same way. Telling those actions from new ones would take provenance through every kind's
state, or replaying the missed time. So `release` refuses while such timers are set, names their components, and `--with-timers` accepts them.
Later finds added [owed present values](bugs/release-repeats-owed-present.md), [slow calendars](bugs/release-with-slow-clock.md) and [second recoveries](bugs/recover-twice-repeats-action.md).

Repeatable effects are doubted as well. Their token includes the Body's identity, so a receiver could not have recognised the repeat.

The new Body cannot see whether the old one lives: it has none of its keys, and silence proves nothing. The owner says so.
