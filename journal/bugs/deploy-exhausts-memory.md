# A few new components behind a keyed one took gigabytes

**Found by** an independent tester (a model), on live edits.

**How it showed.** Ten maps were deployed behind a `threshold` with 100,000 keys. The host took 2.4 GiB, and after a kill the next one did.

**Cause.** Each new component worked out its present values by rehearsing all before it, kept every stage, and did so at the same time as the others.
Memory was the keys times the square of the components.

**Fix.** A runner has one `Primer`, which its units take in turn, so each builds on the last one's work. It forgets the oldest stages past 200,000
values.

**What failed.** New stateless components could skip their rehearsal, but it is what reports a present value that makes them fail.

**Cost.** First calls after a deploy come one after another, a round each.

**Test.** `TestNewComponentsShareTheWorkOfTheirPresentValues`, which allocated 1,556 MiB before, against a cap of 400.
