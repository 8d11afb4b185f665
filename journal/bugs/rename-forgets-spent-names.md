# After a rename of its input, an evicted sender name saved its lines twice

**Found by** an independent tester (a model), on clients.

**How it showed.** A name that had been refused, since 10,000 others had been used, was taken as new on the renamed input.

**Cause.** Spent names are kept as hashes that include the input's name, and a rename cannot make them anew.

**Fix.** An input remembers its earlier names while any names are spent, and a new sender is checked under each. Stalls, losses and failures, which
were also left under the old name, now follow a rename too.

**Test.** `TestSpentNamesAndTroublesFollowARename`, which failed before.
