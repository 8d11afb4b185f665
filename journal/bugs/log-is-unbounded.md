# A tenant could write to its host's log without a bound

**Found by** reading, when hosts came to be shared.

**How it showed.** A second Body on a host wrote 200 messages of 20 kB to the host's log as fast as they came.

**Cause.** `log` needs no capability, and nothing counted what it wrote.

**Fix.** Unless it is the host's first and only Body, a Body's messages are cut at 8 KiB, and after 256 KiB they are written at 2 KiB a second. The rest wait in the Body, under its own limit.

**What lost.** Dropping lines, as system loggers do: an effect must not skip saved values. Making `log` a capability: an operator who granted it would still have no bound.

**Cost.** A Body that logs more than that on a shared host fills up.

**Test.** `TestATenantCannotFloodItsHostsLog`.

**The daily amount.** That rate allows 170 MiB a day, whatever the Body's `allow disk`. With such a share, the rate is now at most half of it a day. The log itself is the system's, which must rotate it.
`TestATenantLogsNoMoreInADayThanASmallShareOfDisk` failed before.
An independent tester (a model), on the latest fixes, found that the manual still promised 2 KiB a second, while a share of 64 MiB gets 388 bytes. The manual now gives that rate.
