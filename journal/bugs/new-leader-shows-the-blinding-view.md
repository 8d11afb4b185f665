# A new leader sent a whole view to a holder that had just been made blind

**Found by** the simulator, in seed 1279 of `remote-holder-goes-blind`.

**How it showed.** The leader lost power a millisecond after it had saved the record that makes a readable remote holder blind. Its successor sent that holder the whole view, with the members' passes and a token's hash.
The holder had had all of that before, but a later record of the same moment could have added more.

**Cause.** The successor applied the record and took its waiting leader streams in one step, and its member adopted the view only afterwards. Whether a peer is blind goes by that.

**Fix.** A leader has the view adopted before it takes any stream.

**Test.** `TestANewLeaderShowsNoViewToAHolderThatItHasJustMadeBlind` plays that seed, which failed before.

## Seed 1025

On `5a557bf3` this seed failed the story's own precondition, that the Body must recover from its last loss. The story's fault was to go on while a holder at home had yet to be cleared after a power cut, which took 130 ms more. The promises let such a holder wait.
The story now gives that 5 seconds, and fails if it takes longer.
