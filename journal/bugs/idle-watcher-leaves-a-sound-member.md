# An idle example watcher leaves a sound member

This is open. It costs time, and no value.

**Found by** an independent tester (a model), with the example clients in Python and JavaScript on five real hosts.

**How it shows.** Two members were paused, and an output was quiet for 12 s. Its next value reached the watchers 18 s late, though their own member never failed.

**Cause.** `/v1/watch` sends nothing in JSON lines while an output is idle. Both clients take 10 quiet seconds for a failure, go on to the next member, and wait 10 s at each that sleeps.

**A fix that has not been tried.** The host could send a keep-alive to the clients that ask for one. It cannot send one to all, since present clients take every line for a delivery.

**Test.** `TestAnIdleExampleWatcherStaysWithItsSoundMember` is marked to fail for both clients. It lists a silent socket as a second member, and sees the watcher call it.
