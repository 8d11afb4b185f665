# A host once printed nothing for a minute after its start (open)

**Found by** one failure of `TestWhyGoesByTheBodysClock` on loaded cores. A freshly joined `bodyline run` printed no line for 60 seconds, and never dialled. No stack was taken.

**Cause.** It is unknown. The hang did not come again in 6,060 starts of newly joined hosts on three loaded cores.

| Guess | What was found |
|---|---|
| The child that tries `adjtimex` | It runs only under a system call filter, and the machine had none. |
| The store | It opens on another goroutine, and the first line does not wait for it. |
| Go 1.26 stops the world for `SetMemoryLimit` just as `--tethered` begins its blocking read. By the runtime's source, that could wait for its monitor, which sleeps for up to 60 seconds. | A small program that does the same did not hang in 62,298 starts, nor in 7,148 with that window widened in the runtime. |

**Next time.** The tests in `cmd/bodyline` now send SIGQUIT to a process that prints nothing, and show its stacks. No test shows the hang.
