# Rolling binaries out

**Hosts try a signed binary under the old one's guard, with their Bodies' versions held, and keep it only when all have tried it. Each host judges for itself whether it can restart.**

## The problem

[Versions](versions.md) let hosts be upgraded one at a time, but nothing brought them a binary, and somebody had to be at each. A host behind a router whose new binary does not start cannot be reached again.

Only the chosen designs were built. The others below lost on paper, and have no numbers.

## Going back with nobody there

| Option | Why not |
|---|---|
| Replace the installed binary, and let systemd go back | The file may be read-only, and plain `run` has no supervisor. |
| The new binary counts its own failed starts | One that does not start counts nothing. |
| A supervisor that is always there | A second process on every host, also on those that never take a binary. |
| **The old binary stays as the parent, from a trial until the next start** | Chosen. It is known to run on that machine, and systemd's process stays the same. |

The parent had 30 to 44 MB resident. Ending it when the binary is kept would cost each host a second restart. The next upgrade replaces it, so parents do not pile up.

Capabilities belong to threads, and a thread that has started a command has given up those for [the address](address.md). So the main goroutine keeps its thread, and restarts from there.
By hand, a host with a read-only binary and ambient capabilities still had them after three upgrades. No test checks that.

## Holding the version

Without a hold, the Body would rise as its last host came on trial, which is just when a trouble can first show. Running the member as an older version would take a restart to undo.
So a host on trial only *announces* the older one, and announces the newer once it keeps the binary. The leader's rule is unchanged. The simulator does not change a ceiling in a running member; a test on real hosts does.

## Who knows whether a host can be spared

The operator's census was the first thought. But it lacks the Bodies that have not admitted the operator, leaves out remote holders, and is stale by the time of a restart.
So the host reports what stands in its way, and checks again as it is told. The command adds one host of a Body at a time, by tags that do not give a Body's identity away.

A Body of one or two holders can never spare one, so waiting gains nothing, and it pauses. With three and one away, waiting does gain: a binary that hangs would stop the home for two minutes.
A holder without a majority waits too, since it may be the keeper of [a farewell](farewell.md), which a restart forgets.

## What counts as trouble

Among thousands of homes some always have one. So it counts only if its kind is new since the trial began, it lasts, and no member has left since. That misses a binary that loses its peers
only after it has rejoined, which looks the same as their sleep.

One wrong guess: a wave first ended when all hosts on trial had been well for the soak *at once*. Four real hosts passed. Over 1,000 simulated Bodies, where 1% of polls get no answer, the rollout stuck
for good at 256 and 316 of 3,025 hosts. Now each must be seen well once, a soak after the last restart, and the same two seeds finish in 96 and 113 simulated minutes, sleepers included.

## Signatures

Minisign signs a file and a free comment. The release and platform would need a format of our own within that, so the standard library's Ed25519 signs one short statement. A host checks it before it takes a byte.

## Measured

A benchmark, which is now `bodylab rollout --gap 0`, had a co-op roll a real next release, of 55 MB, with a soak of 2 s. All hosts and the load shared three cores of a
busy 32-vCPU VM. Each Body had three hosts and 40 components. Every input was saved, no checker found a fault, and every Body rose.

| Hosts | Bodies | Inputs a second for each | The rollout | Median value | Slowest value |
|---|---|---|---|---|---|
| 3, in three runs | 3 | 10 | 6.6 to 7.7 s | 2.2 to 3.9 ms | 11 to 34 ms |
| 30 | 60 | 100, by an edit | 57 s | 48 ms | 583 ms |
| 60 | 120 | 10 | 62 s | 39 ms, from 1 ms before | 1.6 s |

In the larger runs the load generator was itself late, by 106 and 623 ms at the 99th percentile. So they measure full cores, where many hosts hash and start a binary at once, and say little of a home's pause.

### Under churn

`bodylab rollout --hosts 60 --size 16` had 1,000 Bodies, each on three hosts with one input a second, on five cores. The soak was 5 s. About every 2 s a host was taken away for up to 10 s, on trial or not.

In one run, all 1,000 rose in 143 s, through 23 kills, 22 stops and 21 reboots. Of 148,353 inputs, 146,378 were saved and delivered, 1,975 were refused, and none was lost or unknown. No host went back.
The churn does not spare a Body's second holder, so some refusals are due; the run does not tell those from any that the rollout caused. The cores were full again, and the median went from 2.6 to 178 ms.

## Not done

- A sleeper is upgraded only while the command runs. Fetching from a peer would need a binary of its platform there, and a way for hosts to take turns without the command.
- Holders [take turns through the log](bugs/two-upgrades-take-a-majority.md), except for a remote holder, which writes nothing there.
- The command asks every unfinished host in each round, and a round waits for its slowest delivery. It has not been run on more than 60 hosts.

## Restarts, and how upgrades are tested

Each host decides for itself when to restart, for all its Bodies, including those that the command does not know.
A holder first announces its restart in the Body's log, so two commands at once cannot take a majority. That includes a remote holder.

[A test](../internal/lab/rehearsal) builds a made-up next release, which adds a record, a field and a peer protocol. It rolls five real hosts forward, back and forward again under load, with kills,
a sleeper, and a cut as the version rises. In `BenchmarkUpgrade` of `internal/lab/rehearsal`, the slowest value took 21 ms at the median, and 42 at worst.

Other tests run the command on real hosts under traffic: through a relay, with a kill, a sleeper, and binaries that crash, hang or are wrongly signed. The order of the waves is checked over 1,000 simulated Bodies.

## The rules of a trial in full

Give one binary for each platform, with its `.sig` beside it. A [co-op](../docs/many-bodies.md) runs `bodyline coop upgrade BINARY... --all` instead. Both work through relays; on a member that only dials out and has none, run the command there.
A host needs [as much room as for a backup](../docs/backups.md#places). One inside a Go program takes no binaries, and a remote holder is upgraded by its own operator.

Hosts *try* the binary in waves, starting with `--first` (1) of each platform and growing fourfold, with one host of a Body restarting at a time. Once all in reach have run it well, they *keep* it. Until then no [version](../docs/upgrading.md#versions) rises, and all go back if more than `--tolerate` (0) hosts fail in one of these ways:

- It exits, or has not rejoined its Bodies within `--patience` (2 minutes) or three starts. That host goes back by itself.
- A Body has a new kind of [trouble](../docs/operations.md#is-anything-wrong) there for `--soak` (30 s, at least 15 s), though no member has left. The command takes that host back.
- A host other than a sleeper is silent for twice `--patience`. It stays on trial until it is reached.

Any restart can lose a reading or leave a doubt. So `failed`, `lost`, `dropped`, `doubt` and `overtaken` count only when a component has two or more, at over four times its earlier pace, except that one `failed` counts where no device is involved.
`behind` does not count, nor does `waiting` while a member is away. The broker's reports count only after 72 s, and so need `--soak 2m`.

The command exits 1 unless every host is upgraded. No host fetches a binary by itself, so give `--wait 24h` for sleepers, or run it again. If one of those fails after others have kept the binary, it says how many cannot go back.

It is safe to interrupt, since hosts stay on trial through restarts. Resume from the same folder, or silent hosts other than sleepers count as failed. `--back` takes back each host on trial.
So that the same command learns of a trial from any folder, no host tries or keeps a binary until a majority of the holders is in reach, counted over all selected Bodies. `--minority` goes on without that.
A host remembers that a release failed there, even by silence, until you give `--retry`.

The command is tested on real hosts under faults, [up to 60 of them](rollout.md#measured), but not under a real systemd, on macOS, or through a real power cut.
