# A large value that differs each time it is made starts its transfer again

**Fixed for values that depend on `now`. Open for clients, and for calls that see the present.**

**Found by** the developers (models), who listed it in [the entry on blobs](../blobs.md).

**How it shows.** Under plans that come faster than the link carries it, such a value never arrives. Nor does one from a client whose connection keeps
breaking.

**Cause.** Blobs are named by their content, and an unsaved step is made again after each plan. Clients send values whole.

**Fix.** `now` is [the time of the value](now-depends-on-host.md), and so the same each time, on any host. Nothing was tried for the rest.

**Test.** `TestALargeValueThatIsMadeAgainHasTheSameName`, which failed before.
