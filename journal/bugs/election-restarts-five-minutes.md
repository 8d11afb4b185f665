# Each election began a dead holder's five minutes again

**Found by** two independent testers (models), on membership and on a record of requests.

**How it showed.** With the leader restarted every two minutes, a dead holder was never replaced by a stand-in, and five holders never became three.

**Cause.** Absences were kept in the leader's memory. A new leader carried over at most 10 s, and one that had restarted nothing.

**Fix.** The plan dates each holder's absence in the Body's time, and the next leader goes on from there. It still gives every holder a second, in case it was the one away. The code that guessed from lost sessions is gone.

**Cost.** Some 30 bytes in a plan for each holder that is away.

**Test.** The story `elections-before-stand-in` failed 20 of 20 seeds before, and none of 60 after.

**The same mistake** was in the five minutes that make a member a sleeper, as another tester (a model) saw in the code. Those now go by the plan too, for the members that it dates.
`TestANewLeaderGoesOnCountingAHoldersSleep` failed before.
