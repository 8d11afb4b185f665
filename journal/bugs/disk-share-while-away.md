# `allow disk` did not hold for a host that was away

**Found by** an independent tester (a model), on access.

**How it showed.** A host that allowed 8 MiB was stopped while 200 MB were saved. It came back and copied all of it, and `status` said to raise `set limit`, which would not have helped.

**Cause.** The leader took shares only from the members in touch, and no host enforced its own.

**Fix.** The log records each member's share, so it holds while its host is away. A refusal names that host. A host declines a copy that is over one and a half times its share plus one value,
as when it is made a holder of a Body that is large already. Programs kept for rolling back take at most a quarter of the least share. The error stream takes [an eighth](errors-fill-disks.md).

**What lost.** Having the host alone refuse to catch up. The Body would have grown without it, and then have survived one loss fewer until it was read.

**Cost.** A holder that is gone limits the Body until it is removed. A share that is lowered on a stopped host counts from its return, and it may catch up from the log past that.

**Test.** `TestAShareHoldsWhileItsHostIsAway` and `TestACopyFarPastTheShareIsDeclined`.
