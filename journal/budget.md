# Drains keep to one budget for each host

**Decision.** On a host with many busy Bodies, leaders read backlogs from the disk at a rate that all of them share. It grows while the host's waves are quick, and shrinks while they queue.
A backlog that a return has set going is also sent within 3.5 s whatever the budget says, since the five seconds go first. Drains no longer have precedence on the host's loops.

## The problem

After [backlogs were handed over by number](backlogs.md), no recovery was late at 15 Bodies a core, but healthy Bodies left up to 15% of their inputs unserved.

    bodylab fleet --seed 389948295 --bodies 60 --full 60 --processes 7 --tick 100ms --threads 4 --warm-up 4s --calm 3s --closing 15s --scenario sleep --dir /dev/shm

We sampled each process every second, and profiled the five seconds after the wake. The calm takes about two of the four cores. After the wake all four were full for three to four seconds, and healthy values took 1 to 1.5 s.
Leaders sent all 160 MB of backlog at once, since each of 1,500 readers has its own credit. That costs about three core-seconds, over half of them in the readers.
The woken host also spent 0.5 s of its first second on the handshakes of 454 calls that had been given up while it slept. It now asks the kernel first whether the caller is still there.
