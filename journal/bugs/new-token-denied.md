# A member that had just been cut off answered 401 to a new token

**Found by** an independent tester (a model), in the check of a record.

**How it showed.** For the 0.5 to 1.5 s until a member noticed the cut, it called a token that had been issued meanwhile unknown or revoked. After that it answered 503.
A new key, or a token from a new member, got 401 for as long as the cut lasted.

**Cause.** The member went by its own belief that it had a majority, and doubted only tokens whose issuer it knew.

**Fix.** Before it denies a well-formed token or a key, a member saves an empty record and looks again. If that takes over 3 s, it answers 503. Requests share these records, at most two a second for each Body.

| Option | Why it lost |
|---|---|
| A question to the leader, with no write | A leader that is cut off answers itself |
| The log's height in each token | Does nothing for keys and older tokens, and older clients could not read it |

**Cost.** A 401 takes a commit, and up to half a second more after another. A stranger can cause two small writes a second in each Body of a host.
On a host with several Bodies, a request should name its own: otherwise those that know the token's issuer are asked, or else all, and never more than 16.

**Test.** `TestAMemberThatHasJustBeenCutOffDeniesNoNewToken` and `TestACutOffMemberDeniesNoTokenOfANewMember`, which failed before.
