# Each large value stored the origins of all that followed it in its step

**Found by** the simulator's [bound on a checkpoint](../mixture.md), in 3 of its first 3,000 seeds.

**How it showed.** A checkpoint stored 12,758 bytes of values after 6,021 of log.

**Cause.** A step's values for one stream are cut into chunks at each large value. Each chunk took the step's origins from its own first value to the end, and was counted, stored and sent with all of them. That grows with the square of the large values in a step.
A runner that passes on a backlog of large values handles only their names, so a step can have thousands. By arithmetic, 5,000 with an origin each would count as about 200 MB, in one write.

**Fix.** A chunk takes only the origins of its own values. Verdicts and inspections go by values, so replicas of both builds still agree.
The stored effects of released records have one chunk with a few spare bytes of origins, and that test failed at first. So up to 64 bytes stay whole, and the test stays as it is.

**Test.** `TestEachStretchOfAnEmissionTakesOnlyItsOwnOrigins` failed before.
