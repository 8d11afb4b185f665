# Strong passwords, and a thousand devices in a second

## The problem

MQTT passwords were stored as 128 iterations of PBKDF2, and a strong imported hash was [replaced by such a one](broker-access.md#a-quick-hash), so that a thousand devices could return at once.
The argument was that whoever has a backup has the home's data already. But a password also lets its finder *in*, people reuse it, and the log now goes to a remote holder that somebody else runs.

A host that must check a password in a fraction of a millisecond, after a power cut and by itself, has something on its disk that allows guesses as quickly. Nobody else needs to have it.

## Options

| Option | Verdict |
|---|---|
| A slow hash alone | No. At 28 ms each, a thousand users take half a minute. |
| Each host remembers what it has proved | No. The host that takes over has proved nothing. |
| A shortened quick hash beside the slow one | No. It still weeds out nearly every guess. |
| One pepper, kept as a host's secret | No. Nothing sends a secret to a host that joins later, and a removed host would know it for good. |
| One pepper, sealed in the log for each host | No. A host without it must either wait for another or replace it, and replacing it makes every user slow. |
| Wrapping an imported hash in a slow one, without waiting for its password | No. That keeps its salt, and the user's stamp is a digest of the imported line, so the stamp would be a quick hash. |
| Argon2id in the log, and the quick hash sealed for each host that serves MQTT | Chosen. Sealing needs only public keys, and a host without a seal is slow once and never wrong. |

A seal is HPKE with X25519, bound to the user's stamp, and takes about 105 bytes as stored. A host derives its key from its own, and enters the public half in the history when it first serves MQTT.
Each such host seals again whenever those keys change. Waiting for the next login would not do, since devices stay connected until the very failover for which the seals are needed.

## Figures

One host on one core of a busy machine was killed and started again five times, and each time 1,000 devices connected at once from Python, each as its own user.

| | Before | After |
|---|---|---|
| Until all had their CONNACK | 0.29 to 0.35 s | 0.35 to 0.41 s |
| The host's CPU for that | 220 to 280 ms | 290 to 340 ms |
| Adding those users, which is one hash each | 0.3 s | 57 s |
| The host's peak memory while they were added | 51 MiB | 71 MiB |

The first version left each hash's 19 MiB to the collector. Adding the users took 28 s, and the peak was 174 MiB, which a small board does not have. Freeing after each hash costs the other 29 s.
Small boards were not measured.

## What is left

A host's key has since [moved to its memory](bugs/stolen-broker-host-allows-guesses.md), so the figures above hold for a failover, and no longer for a lone host's restart. An imported hash has since been [wrapped after all](bugs/imported-hash-stays-weak.md). A recovered Body's hosts have new keys, so each user is slow once there.

## What a user sees

Changes hold at once, also for queued messages, whose loss is reported. A different password closes the user's connections, keeps its sessions, and reports their wills in place of publishing them.
A limited user who subscribes to `#` gets only its own topics. Each user has its own client ids, so none can take another's session.

So that no outside site can reach the broker through a browser, a web page may connect anonymously only from a private address, or a name that has no dot or ends in `.local`, `.lan`, `.home.arpa`, `.internal` or `.localhost`.

Disks and backups have an Argon2id hash, of 19 MiB and two passes. So that a thousand devices can return at once, each serving host also has a quick hash, encrypted to a key that is only in its memory. A stolen disk so allows no quick guesses.
A starting host gets those from another. After a power cut, users take turns, at about 60 ms each on a desktop's core, however many devices share one.

As with [tokens](../docs/access.md#tokens-and-invites), removing a member or revoking a token *suspends* the users that it added, and names them. Give `--keep-tokens` if the machine has only broken down.
Suspended users cannot connect, but keep their passwords and sessions. `bodyline mqtt keep` admits all of them, or those that you name.
An [unconfirmed member's](../docs/access.md#a-stolen-device) users are suspended until you `keep` it or them, and `mqtt users` says which member each `awaits`.
