# Nothing read a remote holder's copy until it was needed

**Found by** an independent tester (a model), on real hosts.

**How it showed.** A bit flipped in the holder's base. The home worked on for 130 s with all reports healthy, and was destroyed. The restore failed.

**Cause.** At home the audits read the state. A blind replica applies nothing, so it has none.

**Fix.** A host with a sealed copy proves its whole store, past the kernel's cache, 10 s after it starts and then every minute. It rests at least a hundred times as long as a proof took, so a large disk is read less often.
Each blind replica also reads one large value every 10 s, and none twice in an hour. Damage takes the usual ways: the store is set aside and refilled, or the leader sends the value again.

A proof for each Body was the other option. It would read through Pebble's cache, and miss the shared files that the next start needs. The cost on a machine with 750 homes has not been measured.

**Test.** `TestTheCoopMendsOneHomesDamageAndKeepsTheCopyOfAnotherThatIsGone`.
