# A large value that differs each time it is made starts its transfer again

**Open.**

**Found by** the developers (models), who listed it in [the entry on blobs](../blobs.md).

**How it shows.** Under plans that come faster than the link carries it, such a value never arrives. Nor does one from a client whose connection keeps
breaking.

**Cause.** Blobs are named by their content, and an unsaved step is made again after each plan. Clients send values whole.

**What was tried.** `now` is now [the time of the value](../order.md), and so the same each time on the leader. Elsewhere it includes the host's round
trip. Nothing else was tried.

**Test.** `TestALargeValueThatIsMadeAgainHasTheSameName`, marked as expected to fail.
