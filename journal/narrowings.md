# Where the promises end

**Each place where the manual promises less than the five promises would is either beyond any design, a choice that the owner makes, or a known issue in the README.**

## Beyond any design

| The manual says | Why |
|---|---|
| Hosts do not lie, disks honour syncs, and components leave no trace outside their context | With three holders, one that lies makes a majority with each of the others. A sync that is not kept is an old image of every disk at once. |
| A machine restored with its memory, old images of a majority, and a `vouch` for an old image can lose values | [They look like a sound history](disk-rules.md#what-no-rule-can-catch). |
| A Body waits after a reboot while a holder is away | The same: that wait is the only alternative to [the loss](bugs/one-old-image.md). |
| A lone holder cannot tell damage to its last write from a power cut | A torn write and a damaged one have the same bytes. A second sync after each would move the question to that one. Among several holders, [the others decide](bugs/torn-end-votes.md). |
| `recover` makes a new Body, on the owner's word that the old one has stopped | What only the lost holders had is gone, and silence does not show that they are. |
| A paused host can act late | [The check and the action are two steps](bugs/late-action.md). |
| An action is at most once and may be in doubt, or at least once | No device takes part in the Body's commit. |
| A value may be `unknown` to a sender without a name | Its connection broke between the saving and the receipt. A name makes the repeat safe. |
| A crashed reader gets values again without `--after` | [Only the reader knows what it has used](pipes.md). |
| A source's loss may be only *possible* | [The subscriber gets the same bytes either way](mqtt.md#what-nobody-can-know). |
| The five seconds need a majority, of both sets while holders change | [Either set alone could fork](recovery.md#why-a-change-of-holders-needs-both-majorities). |
| They do not cover a value's own way, or round trips over 500 ms | A value takes a round trip for each host on its way, behind those before it, and a cold start takes 8.5. |
| Members that have all moved may need `locate` | With no address in common and no mDNS, nothing leads from one to another. |
| Offers such as `display` are the owner's word | A host cannot test what it has no driver for. |
| Timers can be early if calendars are wrong after a power cut | [Nothing else tells how long it lasted](time.md). |

## The owner's choice, or a stated size

| The manual says | Why |
|---|---|
| Holders are 1, 3 or 5 | An even number survives no more losses than the odd one below it, and each further holder costs every value a write. |
| `keep`, a confirmed deploy and `settle` drop saved values, and the error stream has a bound | Each is asked for, or counted as `missed` or `dropped`. |
| `history` shows the first record and the last 1,000 | The chain is whole in its hashes, and a Body that replans for years must fit its disks. |
| An upgrade across protocols stops the Body | Old and new hosts [judge records differently](accord.md#changing-the-rules). |
| A Body has at most 16 members, and has run only on Linux | Nothing else was tested. |

## Known issues

The late recoveries, the size of the fleet, a sleeper's trust in a removed member, and calendars that stay behind are in [the README](../README.md#known-issues).
