# Scheduled backups

## The problem

A backup was a command that somebody had to remember, and its file was in the clear. After a restore every token was gone, so each device with a webhook had to be edited.
Meanwhile MQTT passwords and the broker's authority came back unasked, also when the reason for the restore was a theft. [The manual](../docs/backups.md) has the result.

## Where the schedule lives

Only the last of these was built; the others lost on paper.

| Option | Why not |
|---|---|
| A timer in each host's own settings | Three holders make three backups, or one that stops with its host. No other member knows the age. |
| An effect in the program | A deploy or rollback could drop it, and an effect's host need not hold the state. |
| A claim in the log, and then a result | Two records for each backup, and a lease to time. A backup that is made twice does no harm, so there is nothing to fence. |
| **The schedule and each result in the chain** | One record for each backup. Every member has them in its View, so each works out who takes the next, and shows the age even without a majority. |

A backup is due until a good one is on record, so none can be missed for good, and a host remembers nothing. The taker is the holder that took the last, which keeps a folder on a local disk together.
A failure is recorded once for each member, and that passes the turn on. Setting the schedule begins a *round*, and the judge refuses a result from an earlier one, which may have had another key. `backup now` is only a new round.

The price is a line of history for each backup, which is kept for good. That is nothing at one a day, and too much at one a second, which is allowed for the sake of tests.

## Checking without the key

Hosts have only the public key. A hash of the encrypted bytes would show that the place kept what it was given, but not that this was a backup.
So each file is also encrypted to a key that lives only in memory, and is read back, decrypted and parsed as a restore would. It costs one more stanza in the header.
The price is that age's post-quantum recipients cannot be mixed with that key, so only X25519 is taken.

## Thinning

"Delete what is older than N days" empties the place after one jump of the clock. The rules here count periods that have a backup, in the order of the chain's height, and run only after a new backup is on record.
In a test with 100 wrong dates from 1970 to 2169, a wrong day and the right one after it cost at most four old backups, and never the newest.

## The client of S3

`simples3` has no dependencies, but its upload in parts reads the whole file into memory, and its calls take no context. `minio-go` adds about 2 MiB to a small program with `net/http`, and was chosen.
It is given static keys and a region, so it never asks for either, and it dials through the host's allowance.

A test against SeaweedFS 4.18 found that an unfinished upload under the folder `a b+c` was never swept, since it is listed as `a b c`. The sweep now takes only the file's name from the listing.

## Measurements

Three hosts, the client and SeaweedFS shared three cores and one virtual disk of a busy machine. One client sent up to 200 webhooks a second, one at a time, to the host that took the backup.
The state was random text that waited in an output. Each figure is from one run. A backup's time runs from the command to its return, with the check and up to a second until the host looks.

| State | Place | Backup | p99 of a save meanwhile | Restore | Peak memory of the restore |
|---|---|---|---|---|---|
| 1 MiB | none | | 6.3 to 6.5 ms | | |
| 1 MiB | folder | 0.6 s | 7.5 ms | 0.1 s | 50 MiB |
| 1 MiB | bucket | 1.3 s | 5.3 ms | 0.1 s | 51 MiB |
| 1 GiB | none | | 6.2 to 9.4 ms | | |
| 1 GiB | folder | 7.5 s | 8.4 ms | 12.8 s | 95 MiB |
| 1 GiB | bucket | 23.7 s | 15.4 ms | 9.1 s | 96 MiB |

The host's anonymous memory peaked at 181 and 189 MiB during the large backups, and was 119 to 224 MiB without one. The bucket's p99 includes SeaweedFS on the same cores and disk, and was not split from it.
A folder's file is synced after each MiB, so that the log's syncs never wait behind a gigabyte; what that gains alone was not measured.

## Devices after a restore

`--keep-devices` decides tokens, MQTT users and the broker's certificate together. Owners' tokens end either way: no device needs one, and one could let a thief's host in.
Without the flag, users are suspended as they are when their issuer is removed, so their queues stay and one command lets them in again.

## Not done

The simulator does not take scheduled backups; the choice of the taker has a table test, and the rest is tested on real hosts. No server but SeaweedFS was tried, nor a bucket over TLS, nor the limit of 10 minutes without a byte.

## How a backup is taken and checked

The schedule and each result are in the Body's history. A backup is due when the last good one is `--every` old, and stays due until another is on record.
One holder takes it: the one that took the last, or else the first that is up.
A backup counts once the host has read it back from the place, decrypted it and checked it whole. For that it also encrypts to a key of its own, which it forgets afterwards.
`recover` reads a backup twice, first to check it.
