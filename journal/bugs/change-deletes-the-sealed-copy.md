# Ordinary changes deleted the sealed copy

**Found by** an independent tester (a model), who played a household and its co-op.

**How it showed.** The co-op's copy went without a word in three ways: a screen without `storage` joined a home of two hosts, one of two hosts was removed with `--shrink`, or `set holders three` ran while the laptop slept. The last left new values on one disk, and took the line `One disk` out of `status`.

**Cause.** One list, the steward's stand-ins, said both who should have a seat and who should have a replica. A remote holder that lost its seat therefore lost its copy. `holders one` had a special case that kept it, and by reading, even that one dropped a standby that had been away for 10 s.

| Option | Why it lost or won |
|---|---|
| Have `join`, `remove` and `set` ask | Seats also change with no command, as when a laptop loses its mark as a sleeper. A question at `join` would reach whoever plugs in a screen, who may not know of the co-op. |
| Keep a copy that exists, and make no new one | Two equal homes would differ by their past. |
| **A blind holder always has a replica** | No command can delete the copy, so none has to ask. The special case for `holders one` goes. |

**Fix.** `View.KeepsRemoteCopy` says that a blind holder keeps a replica, whether it is in reach or not, until it is removed or declines. The steward keeps that apart from who may be seated, so seats are chosen as before. A holder that can read the Body gets no further copies.
A lone holder never waits for a remote standby after a reboot, or the house would have come to depend on its uplink. That loses no safety, since such a home had no standby before. `status` has a line for the copy, its state and its keys, and `remove` says when it deletes one.

**Cost.** A home of one host, or with three that stay on, now sends its log over the uplink and takes room at the co-op. Neither was measured. At first the co-op's room also [bounded such a home](standby-copy-stops-the-home.md). Such a home does not wait for the co-op.

**A fourth way.** A second tester removed the host on which `enrol` had run. The co-op had joined by that host's invite, so it became unconfirmed, and our first rule dropped the replica of such a member, since a thief may have enrolled it. To go on feeding it would give a thief's key all that is saved later. It now keeps what it has, and is paused until `keep` or `remove`.

**Tests.** `TestAnUnconfirmedRemoteHolderKeepsItsCopyAndGetsNothingNew`, `TestNoChangeAtHomeDeletesTheSealedCopy` and `TestALoneHostRebootsWithoutItsRemoteStandby`. The simulator's check of roles now requires the replica that it used to forbid.

**Not done.** `status` says whether the copy is current, behind or out of reach, but not how old one is that is out of reach.
