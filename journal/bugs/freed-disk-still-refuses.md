# A disk that had been freed still refused values for a moment

**Found by** `TestAFullDiskShowsEverywhereAndFreeingItHelps`, which failed 10 times in 124 on loaded cores.

**How it showed.** Space was freed, the store opened and the majority returned. For up to 2 seconds, `send` was still refused because that disk had no room.

**Cause.** A host surveys its disk every 2 seconds. The members that started on the new store declared the last survey, which was from before it had opened.

**Fix.** A reading of the disk says which mount of the store it was taken in, and each mount takes one as it begins. A member uses that until there is a survey of its own mount. This replaces the special case for a store that had just failed.

**Test.** `TestAStoreThatReturnsIsNotJudgedByAnOlderSurvey`, which failed before.
