# A shrink kept the holders that were far behind

**Found by** an independent tester (a model), on membership.

**How it showed.** Two of five holders had slept through 300 MB and were catching up on slow links. `remove` of a third made the new holders the leader and those two, and nothing was saved for 16 s. If they slept again, the Body stayed stopped.

**Cause.** Any holder that was ready counted as serving, however little of the log it had, and ties went to the lowest replica id. The old majority commits the joint state at once, and there is no way back from it.

**Fix.** One [test of fitness](../holders.md#who-is-fit) covers holders as well as standbys. A change of size takes the fit ones first, and no change is made to a set whose fit members are not a majority.

**Cost.** A removal waits while the holders that would remain cannot save.

**Test.** The story `shrink-beside-laggards` failed 9 of 20 seeds before, and none of 200 after. `TestNoChoiceOfUpToSevenMembersLowersTheLossesSurvived` enumerates the choice.
