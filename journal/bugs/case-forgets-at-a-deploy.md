# A case forgot what was given before a `deploy` step

**Found by** an independent tester (a model), by reading the manual against the code.

**How it showed.** A siren sounded, the case deployed, and `expect "siren" { values = [] }` passed. The manual says that an `expect` sees all since the last one.

**Cause.** A case gathered only the streams that it expected before its next `deploy`, and each deploy began afresh.

**Fix.** A stream is gathered from the first program that has it, through renames, and its values are widened with it. If the new type cannot hold them, the case fails and says to expect them first.

**Cost.** A case that relied on the forgetting now fails. Ten of our own did, and now expect the earlier values too.

**Test.** Three cases in `TestEdits`, from "what was given before a deploy is not forgotten", failed before.
