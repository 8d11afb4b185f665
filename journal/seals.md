# Seals

**The decision.** What a blind holder keeps is sealed under keys that a leader draws and never stores. Each is wrapped to every member at home and every backup key. Large values are sealed under keys of their own, and the leader tells the holder which to fetch and drop.

## The problem

A [remote holder](remote-holder.md) could read everything, so no co-op could turn it on for its members. A test that plants a value, a large value, a remark in the program and a token finds all four in such a holder's folder.
The holder must still give its log to a laptop that has slept through any number of elections, and to an owner whose home is gone.

## Keys

| Question | Choice | What lost, and why |
|---|---|---|
| Where does a key live? | In the leader's memory, for one term and one audience | A key in the log could not be taken from a removed member, and would be needed to read the log that has it. |
| What opens it at home? | A key pair that each host derives from its identity, recorded in the view | The key for MQTT passwords is drawn at each start, and a member's id is only the hash of its public key. |
| When is that recorded? | As soon as the version is 6 | To wait for a remote holder would save a record for each member, and miss the laptop that is asleep then. |
| Nonces | 128 random bits, under XChaCha20-Poly1305 | A counter or the index repeats when a machine is restored with its memory. AES-GCM's 96 random bits allow 2³² messages, which is ten days at 5,000 entries a second, and a Pi 4 has no AES instructions. An entry grows by 40 bytes in place of 28. |
| Chance | `Env.Random`, which on a host now asks the kernel | Go's own generator has its state in the process, so a copied machine would repeat it. HPKE and `age` draw their passing keys themselves, which changes no length, so a simulated run still repeats. |
| Who can make an envelope? | Only the home. Each member's wrap is bound to a *pass* that is recorded with its public key. | With public keys alone, the holder could wrap a key of its own and forge entries. A leader's signature means nothing to a laptop that slept through that leader's join, nor does a secret that was drawn since. |

The passes and the secret for large values travel beside their records, as the relay's secret does, since any watcher may read the history.
Each seal is bound to the Body, and to its place: an entry's index and term, a view's height, or a base's upload, part and end.

## Large values

A blob outlives many terms, and a member may join after it was sealed. So its name and key derive from its hash and a secret that the leader draws once the holder is blind. Only the log has the hash.
A checksum of name and bytes follows, so the holder can find damage without a key.

Sealed blobs travel between the same stores as plain ones, which already resume, pace themselves and mend damage. The leader's store has them only in memory, about 8 MiB or one blob at a time for new values, and as much for old ones.
A member asks the holder for a blob only when every member in touch has said that it has none.

The first design had each base list the names in use, and the holder mark each blob with its reservation's index. It was dropped on paper. A base is due when the log has grown, and a 16 MiB value adds only some hundred bytes to that, so dead blobs would have piled up between bases.
Now the holder lists its files on each leader stream, and the leader drops each by name. That needs no marks on disk, and it clears a formerly readable holder's blobs by the same rule. It is safe for three reasons:

- The holder takes orders only in the newest term that it has saved, so an old leader cannot drop what a newer one has counted.
- The leader counts the holder only for reservations that are saved, and drops only what its saved state has let go.
- It first waits until the holder's log reaches that state, so the copy is whole as of where it ends.

## The sealed copy

`backup FILE` writes the holder's envelopes, base, entries and blobs in the usual container, while the host runs, since a co-op cannot stop for one home.
`recover` opens it twice, first to refuse a wrong key before anything is built. The entries are then applied straight to the new Body's store. A scratch copy would have needed twice the room, or the whole state in memory.

## What it does not hide

- A removed member keeps the secret. Together with the holder, it can confirm a guess at a whole large value. It also knows the others' passes, so the two could forge an envelope. So could a holder that was once readable.
  That is an open bug, since a removal could renew the secret and the passes. `TestARemovedMemberLacksTheSecretOfLaterLargeValues` is marked to fail.
- A backup key has no pass. Like any file of `age`, a copy that opens with one does not prove who made it, and the holder could hand over an older one.
- The holder sees each blob's size, which blobs are equal, and about when each goes out of use.
- A converted holder deletes its readable rows and files, but the store's log and tables are shared among all its Bodies, and keep dead bytes until they are reused. Its operator could have copied them at any time, so nothing was built to scrub them. Deleting the host's `data/` does it.

## Evidence

The simulator's stories `large-values-sealed` and `large-values-sealed-heirs` check every 20 ms that a majority's disks have each saved value, search all that the holder is sent for planted values and blobs' hashes, and require that dead blobs go.
Their first failures were the stories' own: one let a pinned sender roam during a split, and one sent more than the thin link could carry.
The guard against an old leader's orders is argued, and no story is known to need it. `e2e/coop` has the same on real hosts, and searches the holder's folder and memory.
There a laptop that had slept through two bases led 0.3 s after it woke, and had given out a 16 MiB value after 0.8 s, over loopback with 20 ms added to the holder's messages. The conversion also passed three times with hosts that began as the release `3b4e5495`.
