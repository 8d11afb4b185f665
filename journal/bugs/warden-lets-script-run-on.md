# A script whose host was killed went on to its next line

**Found by** the project's own reasoning, from [the same race at a timeout](killed-script-runs-on.md).

**How it showed.** Under the `timeout` program, a shell that read from a pipe saw the writer die, and printed `OPEN`.

**Cause.** The warden killed the processes outside the command's first group one by one, as it found them.

**Fix.** It stops them as it finds them, and then kills all in one command, the last found first.

**Cost.** A few more signals for each process, after the host has died.

**Test.** `TestTheWardenLetsNoScriptGoOnToItsNextLine` failed in 3 of 3 runs before, and in none of 15 after.
