# A rename changed the token of a value that was being repeated

**Found by** three independent testers (models), on effects, live edits and recorded runs.

**How it showed.** A receiver that goes by `Idempotency-Key` answered 504, the effect was renamed, and it did the work twice.

**Cause.** The token hashed the component's present name.

**Fix.** It hashes the tenure's `Origin`, which is the outbox's id. An effect that is older than format 3 keeps its name as of the rules record, so the upgrade
changes no token.

**What failed.** Keeping every effect's first name is simpler, but a newcomer may take that name, and then shares tokens with it.

**Cost.** One name in the metadata for each old effect.

**Test.** `TestAnEffectKeepsItsOriginAndANamesakeGetsAnother`, which fails with the fix taken out.
