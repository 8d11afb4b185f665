# A slow leader sometimes kept the lead

**Found by** the simulator. The story `lead-leaves-slow-host` makes the leader's host stutter, and requires that the lead and its work move away. They stayed in seeds 28, 80 and 93 of the first 101, and in three of 100,000 mixed seeds.
Every value was still delivered, once and in order.

**Cause.** A member measured its lag only while 16 KiB of messages reached it in 2 s, so that a quiet one never wakes for it.
A slow leader has few rounds, and so gets few answers. Where the values were small and ran on the leader itself, the slowness pushed it under that limit or kept it there.
It then took no samples, and called itself prompt. The traces of all four seeds that we looked at show no sample after the first two seconds of the stutter.

**Fix.** A member whose host is starved is also measured when messages have come for 2 s with no gap of over 0.5 s, whatever their size.
Measuring a starved member on any message would have been simpler. But a change of level is announced, and the echo of that greeting would start the next measurement, so an idle Body would never rest.

**Test.** `TestASlowLeaderAlwaysGivesWay` and `TestAStarvedHostIsMeasuredOnFewBytesIfTheyComeSteadily`. The story passes its first 200 seeds.
