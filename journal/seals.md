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
- It first waits until the holder's log reaches that state. For a program or a key of state that [was not enough](sealed-positions.md).

## The sealed copy

`backup FILE` writes the holder's envelopes, base, entries and blobs in the usual container, while the host runs, since a co-op cannot stop for one home.
`recover` opens it twice, first to refuse a wrong key before anything is built. The entries are then applied straight to the new Body's store. A scratch copy would have needed twice the room, or the whole state in memory.

## What it does not hide

- A removed member knows the others' passes, so together with the holder it can forge an envelope, until a [countersign](countersigns.md) has been drawn. So could a holder that was once readable, which may also be sent the first countersign, if that is drawn before the sender has applied the conversion.
  The two can also confirm a guess at a large value from before the removal, which that member could read anyway.
- A backup key has no pass. Like any file of `age`, a copy that opens with one does not prove who made it, and the holder could hand over an older one.
- The holder sees each blob's size, which blobs are equal, and about when each goes out of use.
- A converted holder deletes its readable rows and files, but the store's log and tables are shared among all its Bodies, and keep dead bytes until they are reused. Its operator could have copied them at any time, so nothing was built to scrub them. Deleting the host's `data/` does it.

### After a removal

The removal marks the secret for large values as exposed, and the leader draws another. Each replica then stores the former secret beside every blob that is in use or reserved at that entry, so no name changes while its blob is needed.
A member asks the holder under a former secret only for such a blob. One without a replica knows only the newest, and gets older blobs from a holder at home.

| Design | Verdict |
|---|---|
| Draw a new secret, and forget the old | The holder's files are then orphans, and the leader drops them. With that mutant, the test found two saved values on no majority. |
| Keep the former secrets, seal under the newest, and try each | A holder that denies the newest name is told the one under the removed member's secret. |
| Record the secret's number with each reservation and use | It would do, but costs every blob in every Body. A list that is made at a removal costs nothing until then, and needs no numbers. |

The passes are not renewed. These designs were only argued:

| Design | What stands in its way |
|---|---|
| Derive each pass from the count of removals too | A member must still open the base and entries that were sealed before, so the old pass goes on working. It can be refused only after a new base, and never by a member that has slept since before the removal. |
| Each envelope proves that it knows the secrets, and a member requires the newest that it has | That would do for views and bases. But a new leader sends entries before it has applied the renewal, and a member that had applied it could then never fetch those. It needs a second record, and a leader that waits for its own state. |
| Require that proof of views alone | It would pass the marked test and close nothing, since a forged entry can let the member back in just as well. |
| The leader signs each envelope, and a member refuses a signer that it knows to be removed | A member can know of the removal from a view while its log still lacks entries that the removed member sealed as a rightful leader. It must take those, so the signature needs a bound in the log that a view can carry. |

So the bug stayed until version 7, whose [countersigns](countersigns.md) are the second design. Each whole design changes which entries a member may fetch, where a mistake leaves a home without a leader when the remote holder is all that it has.
None can protect a member that has slept since before the removal, since all that it trusts is what the removed member knew too.

## Evidence

The simulator's stories `large-values-sealed` and `large-values-sealed-heirs` check every 20 ms that a majority's disks have each saved value, search all that the holder is sent for planted values and blobs' hashes, and require that dead blobs go.
Their first failures were the stories' own: one let a pinned sender roam during a split, and one sent more than the thin link could carry.
The guard against an old leader's orders is argued, and no story is known to need it. `e2e/coop` has the same on real hosts, and searches the holder's folder and memory.
There a laptop that had slept through two bases led 0.3 s after it woke, and had given out a 16 MiB value after 0.8 s, over loopback with 20 ms added to the holder's messages. The conversion also passed three times with hosts that began as the release `3b4e5495`.

## Review

An independent reviewer (a model) read the rules on keys, large values and messages, with the host's side of them. It found no fault in the nonces, the binding or the change of keys at a removal, and no message with a value, a program or a credential. It found these, each with a test that failed first:

| Find | Fix |
|---|---|
| A member at home adopted, unopened, any outline that called it blind. It then gave up its replica, and took the co-op's key for an owner's. | Only a member that is remote already takes an outline as it comes. |
| A holder that had joined during a member's sleep could give that member any view as its news, or sign for a further key. Its signature could also stop a lone holder as an old image. | Its admission is signed as a blind one's. That proves only its own join, and lets it pass on only a sealed view. |
| An outline has the hash of the last record. The leader's own had no nonce, so a guess at a member's name could be confirmed. | They have one, as members' records do. It has 47 bits, so a guess is dear and not impossible. A keyed hash would have changed how all members compare histories. |
| A snapshot [ended a dispute](bugs/copy-ends-a-dispute.md) between the two at home. | The log is sent in its place. |
| A new base trimmed the log under `backup`, which failed once in 36 copies under load, with "unexpected EOF". | The log is kept while a copy is read. All of 112 then succeeded. |

Between a change of the backup key and the next base, the copy opens only with both keys, and `recover` now says so. From version 7 the earlier keys are [wrapped again](bugs/new-key-never-opens-the-copy.md), so that lasts a few round trips.
The reviewer also saw that a holder which lies could stop a Body, [as it could](blind-holder.md#false-greetings).

These passed on real hosts: recovery from 35 copies that were taken through six kills, a full disk at the co-op, and three homes on one host. So did 40 simulated seeds that changed `holders` amid faults, and three that seated the holder after a thin snapshot.

The simulator had recorded members' keys only beside a remote holder, because four seeded tests failed otherwise. It now records them as real hosts do.

| Test that failed | Cause |
|---|---|
| A holder that goes wrong in a Body's first second | The product's, in [two ways](bugs/copy-ends-a-dispute.md) |
| A host that has handed over | The test's. It took no plan for a second plan, when the host had no work. It now picks hosts that have some. |
| No forwarded backlog for a replica | The test's. Its reader acknowledged after 5.8 s, and a replica waits for 6 s at most. Readers now acknowledge after 5 s at the latest. |
| A copy leaves out the backlog | In one seed the holder had replayed a quarter of the backlog, which a thin snapshot sends again, and a save took over the test's 4 s. That has [since been mended](segments.md#what-the-follower-had). |
