# A host once printed nothing for a minute after its start

**Found by** one failure of `TestWhyGoesByTheBodysClock` on loaded cores. A freshly joined `bodyline run` printed no line for 60 seconds, and never dialled. No stack was taken.

**Cause.** Go 1.26 has a race that gives exactly this, and it can now be brought about at will. Without a stack, nothing proves that the one failure was this race.

A goroutine that enters a system call first looks whether the world is being stopped, and then marks itself as being in the call. A stop that begins between the two finds it still running, and waits for it.
It is never looked at again, and a call that blocks does not return. Only the runtime's monitor can take its processor away, and during a stop the monitor sleeps until the next timer, or for 60 seconds if there is none.
The gap is a few instructions long, so the kernel must take the thread off its core just there, which takes overloaded cores.

A starting host collects garbage once or twice and may have no timer yet. It also begins two calls that block for long: the read of standard input for `--tethered`, and that of the loop's guard.

| Guess | What was found |
|---|---|
| The child that tries `adjtimex` | It runs only under a system call filter, and the machine had none. |
| The store | It opens on another goroutine, and the first line does not wait for it. |
| This race, with `SetMemoryLimit` as the stop | No hang in 62,298 starts of a small program, nor with the gap widened. That call does not stop the world, so the right guess was wrongly dropped. |
| This race, with a collection as the stop | On one core, with the runtime unchanged, a small program hung at its 156th collection, for 2 minutes. |

**Fix.** Every `bodyline` process, and every program that has called `StartHost`, keeps a timer of one second pending (`node.KeepMonitorAwake`). With such a timer, the small program was caught 15 times in about 16,000 stops, for 0.96 s at most.
Avoiding the two calls would not do, since a wait for a child, a pipe or a stalled disk blocks in the same way.

**Cost.** One wake-up a second. In a program that embeds a host, that goes on after the host is closed.

**Test.** `TestACommandOutlastsAStopOfTheWorldThatMissesASystemCall` stops the world again and again inside the real command, while a goroutine enters a blocking call. Without the timer it printed nothing for a minute.
`TestAnEmbeddedHostOutlastsAStopOfTheWorldThatMissesASystemCall` does the same after `StartHost`, and hung for a minute too.
