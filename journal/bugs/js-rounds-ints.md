# The JavaScript client changed numbers above 2^53

**Found by** an independent tester (a model), on inputs and outputs.

**How it showed.** 9007199254740993 was saved and shown as 9007199254740992.

**Cause.** Arguments and deliveries went through `JSON.parse`.

**Fix.** Both clients pass their arguments on as text. In JavaScript, such a number is a `BigInt` both ways, and `NaN`, which JSON writes as null, throws.

**Cost.** A delivery's value may now be a `BigInt`, also for a whole float between 2^53 and 2^63.

**Test.** `TestTheExampleClientsChangeNoValue`, which failed before.
