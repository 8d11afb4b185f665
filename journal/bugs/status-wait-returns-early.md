# `status --wait` and `remove` returned while a holder lacked the data

**Found by** an independent tester (a model), on the operator's tools, as two finds.

**How it showed.** A holder came back 120 MB behind on a slow link. `status --wait` returned after 0.7 s, saying that the Body survived a loss, and the runbook's next restart stalled values for 7.6 s.
`remove` returned when the new host had 55 of 95 MiB of large values.

**Cause.** Each had a test of its own. `status` looked only for a copy of the state under way, and `remove` only for a first acknowledgement.

**Fix.** The leader announces which replicas fail its [test of fitness](../holders.md#who-is-fit), and every member's `status` goes by that. A member is removed only once each running holder has been fit since it came.

**Cost.** One more greeting to each member when a holder leaves or has caught up. For the first 100 ms of its term a leader lists only absent replicas, or each election would show as a loss of margin.

**Test.** The story `return-behind` failed 20 of 20 seeds before, and none of 200 after. The wait for large values is checked by the tester's script, and by the mutant "holders leave without their blobs".
