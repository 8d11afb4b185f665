# Steady tests

**Decision.** `.ci/test` runs the searches first, and then the tests of real hosts, a third as many at once as there are cores.
No fault test's limit was widened. A test waits for the very fact that it asserts, or runs on a fake clock.

**Problem.** With every package at once, single tests failed on a busy machine. A starved host rightly hands over its work, so "no new plan" and "within 5 s" cannot hold beside a simulator on every core.

**Method.** Test binaries were run again and again on 4 cores with `taskset`, 8 to 16 tests at once, beside other work.

| What failed | Cause | Now |
|---|---|---|
| The fleet's report | Not timing: two fields had the JSON key `plans` | Two keys |
| A guest's stack overflow | Growing 50 MB of stack can outlast the 2 s timeout | `synctest`, whose clock stands still while the guest runs |
| A window never paused | It kept up with its sender, so only the input was refused. Sending slowly shows it every time | All values wait before the window has a host |
| A new token was denied | It was shown to a host that had just restarted | It goes to its issuer |
| A dead peer still counted | The leader's plan came before this host's own socket closed | The count is awaited |
| Allocations, under the race detector | There `sync.Pool` drops items at random | Judged in the plain run |
| A Body stored over a quarter past its limit | [A bug](bugs/large-values-overshoot-the-limit.md) | Fixed |
| A backup from a full disk | [A bug](bugs/backup-on-a-disk-that-just-filled.md) | Fixed |
| A sleeper refused a true proof | [A bug](bugs/starting-host-refuses-a-true-proof.md) | Fixed |
| Status listed more than a paused source had lost | The source had moved a second time, and lost a reading then too | Status must equal the sum of all reports |

Brokers' ports were found free and then let go. That was never seen to fail, but they are now reserved.

**What stays.** Under the race detector, on 4 cores with 16 tests at once, real limits broke: a 3 s dial, a majority during a deploy, a small value held for 6 s among large ones.
Those runs were starved, and the limits are promises, so the schedule changed and they did not.
Fault runs also ended as "stuck" under `nice` on an overloaded machine, with their one-by-one effect at 3 to 8 actions a second. The guess was that an action waited for a timer or a second commit, and [it does not](bugs/untried-doubts.md).
The crawl came back under `nice` beside 30 busy loops on three cores. There a claim took 170 to 410 ms and a bare request on loopback 90 to 230 ms, against 3 and 2 ms without the loops.

**Time.** A simulated run uses one goroutine, so the race detector can find only what runs share. It now gets one seed of each kind of story, and the plain run has all.
Running the searches beside the hosts under `nice` would save the shorter turn, but they would still share caches and the disk. It was not tried.

## Two that looked while a host was still writing

`recoverWithRoom` measured a small disk's room and then filled it, while its host was still at work, and once found no room for the filler. It now stops the host first. With 36 MiB left, its known bug then showed in only 3 of 8 runs, and with the old order it had failed to show in 1 of 32. So the marked test now leaves 12 MiB, which asks more of a fix, and showed the bug in all 32.
`TestAHolderThatIsLetGoDeletesItsCopy` listed blobs while they were being deleted, and the listing failed on one that had gone. The listing now passes over such a file, and that test is unchanged.

## A held Body that seemed to touch the world

`TestARecoveredBodyIsHeldAndRepeatsNothing` failed once, without saying whether its server had counted a connection or its sensor a reading. It now says which. **It has never failed again, so its cause is known only by elimination.**

| Guess | Trial | Result |
|---|---|---|
| Load alone | 240 runs, 24 at once on 6 cores | All passed |
| The old host's last connection is counted late | The count before and after 160 stops | It never changed |
| Readings in the backup come out late | The count at the start and after a restart, in 960 recoveries | It never changed |
| The same, with the reading forced | A backup had a reading that the sensor had yet to emit in 1 of 840 tries. So 393 recoveries began from one with a waiting value, at syncs of 0 to 100 ms. | Each had emitted it before the first count. The test now counts such a reading anyway. |
| The old host repeats its action or probes as it stops | The count at the second action, after the stop, and after the heir's start, in 240 runs, 30 at once on 2 cores | Always five: three probes and two actions |
| The heir has a moment in which it is not held | Reading: its first record sets `Held`, and both probes and drivers check that | It has none |
| The Body does it under load, with no other program to blame | 200 runs in a network namespace, 20 at once on 4 cores, beside six homes under traffic | All passed |
| Another test dials a port that the server has since been given | 38,700 listeners of 1.5 s beside the suite, in a network namespace | None was dialled |

That leaves a connection from another program. The failing run shared loopback with some, whose hosts go on dialling dead peers at ports that the system hands out again, and the last trial left those out. The server now has a reserved port, which rules out most of them.

## Starved fleets

On 6 cores, beside a second fleet and 11 tests of hosts, CI's fleet of 60 Bodies broke its time limits with 4 of 6 drawn seeds, and lost nothing.
Without those tests the same four seeds passed, and no recovery took over 2.2 s. So that step must keep the machine to itself, although it leaves most cores idle.

## The simulator's turn

Its groups of tests ran one after another, so each waited for its own slowest story. They now overlap, with the same seeds. The mutants are built at once, and searched in turn.

## A test that crawls on few cores

`TestAppendsOutlastTheThreadsThatBeganThem` took 0.5 s with `GOMAXPROCS` at 8, and over 20 s at 2, as it did at `c718c168`. Beside other packages on two cores, it once ran into the limit of 10 minutes.
Its stacks show no lost wake-up: the loop is runnable, and is not run. Each of the test's four goroutines starts another and waits for it, and Go lets such a pair keep a processor for a whole time slice.
A goroutine that the poller has woken waits in the global queue, at which a busy processor looks only once in 61 slices. These are single runs on two cores:

| The pairs | Appends a second, on the loop | Without a loop |
|---|---|---|
| End a thread each time | 1.2 | 26 |
| End none | 17 | 410 |
| End a thread, and then yield | 98 | |

So it takes no cancelled write. Deleting the ring would spare the log, but the loop waits for its sockets in the same way. The test's goroutines now yield, and still end 18,000 threads a second, against 20,000.
Code that embeds a host, and keeps every core busy with such pairs, can slow it like this.

On two cores of a busy machine, `.ci/test` did not pass: this package and `internal/lab/sim` both reached the ten minutes that `go test` allows.
With an hour allowed, all of it passed on two cores in one run of 57 minutes, of which `cmd/bodyline` took 38 and the simulator 13. So `.ci/test` now allows a package 90 minutes. CI still allows 20, and no test's own limit has changed.

## A space bar just after a tap

`TestEachTileWorksByTouchAndKey` failed in one run of ten, because the space bar did not switch a lamp off. A log of the page's events showed the key going down 136 ms after the tap and up at 164 ms, and no click.
The button had lost its `:active` state in between, which Chromium seems to end 150 ms after a tap. The test now waits for that end before it presses the key, and those steps then passed 50 times in 50.

## A secret that ended in "n"

`TestTheCoopHasNothingThatItCouldRead` shows that its search works by finding each planted secret at home. Once it missed the remark in the program. The log's entries are compressed, and the remark stands before `\ninput`, which the program's JSON already has after another `\n`.
So a random remark that ends in "n", as one in 32 does, loses that letter to a repeat. With such a remark the test failed three times in three. The search now counts any third of a secret, which also makes it stricter at the co-op.

## Hunting for tests that fail now and then

One whole run failed on `TestOneReceiversBacklogDoesNotHoldUpAnothersFirstValue`, which then passed 3,000 times by itself. It had found a real fault: a receiver could be queued twice for its callback, if the callbacks' goroutine woke late. The test now arranges that moment, and failed every time before the fix.

To find others, each quick test without real hosts ran up to 100 times at the lowest priority, with 16 threads, on a machine that had three times more work than cores. They then ran up to 33 times under the race detector.
That showed [a sensor that went on without its watch](bugs/returning-sensor-joins-two-lines.md), and [one retained message out of order](bugs/retained-overtakes-queue.md). Repeating a test alone on a quiet core had shown nothing in any of these cases.
