# A sealed copy restored nothing while a large program was on its way

**Found by** an independent tester (a model), on real hosts.

**How it showed.** A program of 2 MB was deployed over an uplink of 2 Mbit/s, and the home was destroyed 5 s later. `recover` refused the whole copy, since it lacked the program.

**Cause.** The deploy's entry reaches the blind holder ahead of its blob, and the restore applied every entry.

**Fix.** The restore ends before the last deploy whose program is missing. `errors` gives the time that is left out, and the count of values for each input and source. The holder drops nothing until it has the program, and gets no base before it.
Copies that `78350ae1` wrote restore so too. [Sealed positions](../sealed-positions.md) has the design.

**Test.** `TestTheSealedCopyRestoresAtEveryMoment` fails with "the sealed copy restores nothing" if the restore applies every entry, and also if a base does not wait.
