# The client told two refusals by their text

**Found by** a review of the code (by a model).

**How it showed.** It had not yet. The client repeats a request that a woken host has abandoned, and a remote holder learns from one denial that its home is alive. Both compared whole sentences, so a release that reworded one would have let a live home be recovered.

**Fix.** An error has a `case` beside its code. New codes would have changed the HTTP status, and what older clients do.

**Cost.** If a host of `776ca872` abandons a request, the client goes on to another member, as that release's client did.

**Test.** The tests of both behaviours are unchanged. None failed before, since no behaviour changed.
