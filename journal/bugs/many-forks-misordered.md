# Values that parted more than twenty times were misordered

**Found by** the developers (models), by reading. The manual listed it as a limit.

**How it showed.** After twenty forks, two values of one origin reached their meeting in the order of its connections, and not in that of `bodyline test`.

**Cause.** An origin's path stopped growing at 120 bytes.

**Options.** `check` could refuse such a program, but it cannot tell how many forks a value takes, since each call that emits two values is one. It would refuse programs that work.
So the path now has room for two forks at each of the most components that a program can have, which only a loop can exceed.

**Cost.** Six bytes for each further fork, in each value that is written on its way to a meeting. Programs with fewer forks are unchanged.

**Test.** `TestValuesKeepTheirOrderAfterManyForks`.
