# A retired setting stops one block, and no upgrade by surprise

**Problem.** Some features can only guess, and are cut. A stored program may still use one. Its Body and its backups must open whole, and an upgrade must not stop a house unannounced.

**Decision.** A kind calls `Builder.Retire` with the edit. In a check or a deploy that is a mistake. As a host loads a stored program, the kind builds on, so the block keeps its types and its saved data, and the host says that it cannot run the block. The plan then gives the edit as its reason.

Only the new release knows what is retired, so there are two guards:

- Its `upgrade` fetches each program and lists the edits before any host restarts.
- The installed binary is never replaced, so most rollouts are driven by an older command. A binary on trial therefore checks each program before it counts as rejoined. It goes back at once, and leaves the edit where the older release reads its failure.

| Option | Why not |
|---|---|
| Retire a setting only in the next language | The code that guesses would stay for as long as any old program does. |
| Let the kind fail as it loads | The host would not know the block's types, so the deploy that mends it could not keep its state. |
| Rely on the trouble `not_running` | An older host runs the block meanwhile, so it shows only after the last restart, and then for a whole soak. |
| Have each host run the offered binary as a check | Hosts of `3b4e5495` cannot. |

**Checked** with the real `3b4e5495` and a `$share/` topic. The new command restarted nothing. The old one restarted one host, which went back, and printed the edit.

**A wrong guess.** The mistake first had a field of its own in `Instance`. That took 200 components past a size class, from under 150 to 155 KiB. It now shares `Err`, with a flag in spare padding.

**Cost.** One program with a retired setting stops a whole `coop upgrade`, unless `--select` leaves its Body out. A host with several Bodies does not give the edit, since the caller may own only another.

**Tests.** `e2e/upgrade/retired_test.go` and `TestARetiredSettingStopsADeployAndOnlyItsOwnDeployedBlock`. The two of upgrades failed with the guards taken out.
