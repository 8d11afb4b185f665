# Upgrading a folder

**An upgrade converts nothing.** It raises the format in `identity/host.json` before any other write, and from then on the older version refuses the folder.
Old records are read as they were, so there is no moment at which a power cut leaves a folder half converted.

## How it was tried

Four hosts of `1453994`, each on an ext4 loop device, held fold state, a reader's place, running timers, a backlog with no host, two doubts, two named
senders, a token, an open invite, a secret, a folder and values of 0.7 to 1.6 MB. They were stopped or killed, and the new binary was started seven times.
Six of those runs were cut after up to 1.5 s by `EXT4_IOC_SHUTDOWN` without a log flush, which drops unsynced writes, and the markers were deleted. Another cut
followed new writes. Then every value and every effect was compared, and the old backup recovered. All 11 runs passed, 4 of them with one host that offered `storage`.
This does not tear a sector; the store's own crash tests do.

## What it found

- Raising only the store's format looked enough, since the old store refuses a newer manifest. But a host survives a store that will not open: the old binary
  ran on without storage. It knows nothing of allowances, and saves its views without the newer fields. The identity's format is the one that stops a start.
- `secret`, `folder` and `allow` work on a stopped host's folder, so they upgrade it too. They now take its lock for that, where they used to move the secrets
  from under an old host that was still running.
- A host that met the other version showed `tls: no application protocol`, logged nothing, and advised `recover`, which would have left a sound Body behind.
  Only the dialler now says so: a greeting that offers another protocol proves no key, so anyone could fill the log with them.
