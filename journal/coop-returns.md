# A co-op's return, and its memory for large programs

**A starting remote holder lets calls wait rather than refuse them, and keeps nothing that only a runner or a leader would use.**

## The problem

[With 750 homes on a core](coop-machines.md), three things were unexplained. The return after a kill took 69 to 95 s. A home of 200 components took 1,168 KiB, where 1 MiB was the aim.
And homes that shared cores paused for up to 1.4 s at a return, where the aim was 0.5 s. [The manual](../docs/coop-machines.md) has today's figures.

All runs here are single ones with `--seed 7`, on a machine whose load was 40 to 220. Five cores cannot carry 750 lively homes, so the *small* runs have 300, and two busy loops leave the co-op 0.4 of its core.

## The return

| Small run, 40 components | After a kill | After a silence |
|---|---|---|
| Before | 107 s | Not run |
| [Calls wait for their Body](bugs/refusals-delay-a-remote-holder.md), and a lost caller is left to call again | 18 s | 10 s |
| Everything in this entry | 18 s | 17 s |

After a kill, the holder's handshakes fell from 11.3 to 0.44 s of CPU. The rule for lost callers acts only after a silence, when the holder used to call every host through the relay while they called it.
Its gain alone was not measured, nor that of [knocking later](bugs/knock-before-the-roster.md). Its price is that a home which can no longer call waits up to 19 s to be called.
One of the manual's two runs still took 82 s. Its VM was short of CPU, but that is not shown to be the cause.

Two other ways were weighed and not built. To accept nothing until all Bodies have started would shut out the operator too. To let peers in before their Body is listed would make each of them knock.

## Memory

These are from heap profiles after a return, in KiB for a home of 200 components. The live heap fell from 545 to 406, although the second profile was taken at a busier moment.

| What was kept | Before | After | Change |
|---|---|---|---|
| The encoded program, until a restart | 88 | 2 | A cancel function held it, on every member. These figures are from before the kill. |
| A record for each stream, of where its values wait | 65 | Under 2 | It is made when one first waits, on every member. |
| Changes since the checkpoint | 56 | 12 | A replay kept traces, since the ledger did not yet know whose it was. |
| The ring of recent chunks | 26 | 7 | It shrinks after a burst. |
| Entries for a next lead | 25 | 2 | They are read from disk if that happens. |
| An index of state, for a runner | 13 | Under 2 | It is not prepared. |

With those, 750 overloaded homes still peaked at 1,124 KiB, with the profiler on. Three more changes brought that to 899 at 2 inputs a second, and were measured only together:

- The holder keeps garbage of a quarter of its heap, not half, and takes no huge pages, which filled again what the runtime had released. With the later knocks, its own peak went from 932 to about 800 KiB.
- Homes send it TLS records of 2 KiB. Its read buffers had grown to 47 KiB a home.
- The relay keeps garbage of half its heap, not all of it. Its peak went from 192 to 166 KiB.

Less garbage costs CPU: 0.14 against 0.13 of a core in a calm small run. Saves that need the co-op had a median of 37 against 28 ms there.
In the manual's runs that median is 53 to 252 ms, and it was 23 with 40 components; how much of that is the collector is not known.
Until a process has 100 seats it keeps garbage as any host does, and in one small run that early peak, of 281 MiB, was the highest.

**A long run.** A quiet Body put its checkpoint off for about 15 minutes, while its changes and the log's index grew. A remote holder now stops putting it off once they reach 64 KiB.
The old and new builds ran side by side for nine minutes with 120 homes each, and were then killed. They took the same CPU, and wrote 363 and 375 MB.
They returned in 10.3 and 6.5 s, and then peaked at 263 and 127 MiB. No run with 750 homes was that long.

## The pause

A home does not wait for its returning holder. It makes two handshakes and one plan, or three plans if the busy holder drops out again, as it did for a sixth of the homes in one small run and half of the favoured in a large one.
In the lab, 125 hosts do that on one thread, and share a collector whose cycle takes 0.5 s.

To tell the two apart, the lab now has *bystanders*: homes without a co-op in the crowd's processes. In the first small run with them, the slowest values of the two returns took 28 and 31 ms in favoured homes,
2,558 and 433 ms in the crowd, and 1,374 and 337 ms among bystanders. A bystander is a low estimate, since there are only twelve, and each saves on one host.
One favoured value in the manual's runs took 497 ms, for a reason that was not found.

The plans could go only if `Plan.Away` moved to a record of its own. The lax rule for reboots rests on it, so it was left. [A later entry](coop-quiet-loss.md) removes them all the same.

## Wrong guesses

- The slow return was to be snapshots or replays. All replays together took 1 s of CPU.
- The memory was to be the program's graph. That is 120 KiB, and the judge needs it.
- Two runs of 750 homes on five shared cores never became whole, because the starved homes lost their own majorities. They say nothing of the co-op's speed.
- The story `thin-uplink` failed at seeds 71 and 471, which looked like a home waiting for its holder. The slow saves were long syncs of a disk at home, which the holder had been hiding.
  It failed at seed 76 before these changes, and still fails about one seed in 250.
