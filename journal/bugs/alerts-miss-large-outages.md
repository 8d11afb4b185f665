# Alerts were silent or wrong in the worst outages

**Found by** two independent testers (models), on histories and on a home's ordinary use, and a review of the tests (by a model).

| How it showed | Cause | Fix |
|---|---|---|
| The manual's alert sent nothing when 60 components stopped. | All names were in `subject`, which was then too long for a key. | Names are spread over values of up to 768 bytes. Cutting the list would have misled programs that look for one name. |
| After 256 troubles had ended, no new one was told. | Ended ones counted toward the limit for an hour. | Only refusals that hold count, with those of sleepers apart. Other kinds have no such limit. |
| A stalled disk was "in order again" once its host died. | A fact that was unknown passed for one that had ended. | A disk's trouble stands while its host is away. |
| A server's second death in three days was filtered out, and it sent no notice of an outage. | Five minutes away mark any member as a sleeper. | News calls it one only if it also said that it has a battery or is going to sleep. A host without a battery always counts as at home. |

The leader keeps what members said in memory. A new mark in the log would have waited for version 5, and missed servers that are marked already.

**Cost.** A laptop that goes just before an election, and whose absence was not yet told, is told as a server would be. So is a desktop that is switched off each night.

**Test.** `TestEveryRefusalIsNamedInASubjectThatFitsAKey`, `TestNoCrowdOfRefusalsSilencesOtherTroubles`, `TestADiskIsNotMendedByItsHostsDeath`, `TestTheDeathOfAServerIsToldThoughItIsMarkedAsASleeper` and `TestAMarkedServerIsAtHome`.
