# The order of a return

**Decision.** A restarted host starts its members in the order in which their Bodies need them. A leader reads a backlog for one slice of its loop at a time. The audits of a shared host are spread over a minute.

## The problem

With [the cadence](cadence.md), the late recoveries that were left followed returns. We traced them with temporary log lines and `perf`, on four cores of a shared VM, with files in memory.

- On full cores each thread runs about an eighteenth of the time. A restarted host so had 0.2 cores, and its replay of 2 MB took up to 1.2 s. Members that nobody needed had half of the places, and after 3 s all of them began.
- A term's first audit came 10 s after its election, which is often when the lost host is back. Audits then took 0.1 to 0.4 cores, and came together again each minute.
- A draining leader read a window for each of 25 readers in one turn. Healthy Bodies' waves then took 200 to 460 ms, for which the cadence refused their values.
