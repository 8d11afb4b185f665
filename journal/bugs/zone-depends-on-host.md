# A program's `zone` meant whatever its host's files said

**Found by** two independent testers (models), on replicas and on devices in the field.

**How it showed.** One host had the rules of Asia/Almaty from before 2024. `clock()` gave 13:15 there and 12:15 elsewhere, and a schedule that moved
ran twice in a day.

**Cause.** `time.LoadLocation` prefers the system's files to the embedded ones.

**Fix.** The rules are read only from a database in the binary (`lang/zone`), which replaces Go's own embedded copy.

**What failed.** Sending the deploying host's rules with the program would make all hosts agree, but on the rules of a board that may be years old,
and `bodyline test` on a laptop would differ. It would not help stored programs either.

**Cost.** A change of law now needs a new build, not a system update. Hosts of builds with different databases can still differ.

**Test.** `TestAZoneIsNotTakenFromTheHost`, which failed before.

**Still open.** No fix has been tried for builds that differ. None do yet, since the data is still that of `776ca872`. A deploy could store its own build's rules with the program, but an upgrade would then leave every program on the old law until it was deployed again.
The better design has the Body store the rules, and the first leader with newer ones replace them. `TestAProgramsZoneMeansTheSameOnABuildWithOlderRules` is marked to fail.
