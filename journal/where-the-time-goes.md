# Where the time goes in the whole fleet

**The question, written before the run.** One machine cannot hold 24 Bodies a core, because [its disk](fleet-disk.md) gives out first. The whole fleet has 15 a core and a hundred disks, so it may meet another limit.
Since its last run, backlogs are handed over by number and followers apply late. What do its machines spend their time on now, and why are the slowest ones slow?
A short run on five machines tries the scripts. Then all 12,000 Bodies run once on 800 cores, and every machine writes down its kernel's counters each second.
