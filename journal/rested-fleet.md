# The whole fleet, once Bodies rest between waves

**The questions, written before the runs.** On one machine, [rests between waves](cadence.md) end the collapse under an even overload. Real machines are uneven, and pay for disks and a network.

1. Five machines at 15 Bodies a core: what is left there, and where does their time go?
2. Five machines cannot show a tail, and a neighbourhood's 25 processes share them. Twenty-five is the least on which each has its own, as in the whole fleet. Which kinds of violation remain there, and why?
3. Five machines refused inputs while a third of their cores idled, whenever other VMs took a third of one. A busy loop does not mimic that. Where does a wave then wait? Ten machines with counters, which switch between designs by the clock, can say.
   On 25, a starved host took a second over a log write that its disk did in a millisecond. Ten more say where that goes.
4. Do all 12,000 Bodies then keep their promises on 800 cores?
