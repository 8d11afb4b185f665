# `coop replace` took a home with a remote holder down to one copy

**Found by** an independent tester (a model), on co-ops and shared hosts.

**How it showed.** A home had two hosts and a remote holder. One host was replaced by one that does not hold, or by the remote holder itself. The job said `done`, and one holder was left.

**Cause.** A Body of two may shrink back to two after a replacement. The count of its copies [left out the remote holder's](coop-overlooks-remote-holder.md).

**Fix.** That copy counts, so the Body refuses the removal without `--shrink`. A home's remote holder is refused as the new host before anything changes.

**Cost.** None.

**Test.** `TestAReplacementKeepsTheThreeCopiesOfAHomeWithARemoteHolder`, which failed before.
