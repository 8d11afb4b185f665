# A dead holder passed for a sleeper

**Found by** an independent tester (a model), as the operator of thirty homes.

**How it showed.** One of three holders, which had no battery, was killed. `coop list` exited 1, but five minutes later it exited 0, and `status` called the holder a sleeper.
`bodyline_body_healthy`, on which the manual says to alert, was 1 throughout.

**Cause.** One mark served two purposes. Five minutes of absence rightly keep the log and the work away from a member, whatever the reason. But the reports took the same mark to mean that the member would come back.
[Alerts](alerts-miss-large-outages.md) had met this before, and went by what the present leader remembered of each member's last hello. The metric went only by troubles.

**Fix.** From version 6 the leader records what a member says of itself: that it has a battery, or is going to sleep (`Member.Dozes`). Only that excuses an absence, in alerts, `status`, `coop list` and the metric.
The leader's memory of hellos is gone, so an election no longer turns a laptop's sleep into an alert.

| Option | Why it lost |
|---|---|
| Drop the rule of five minutes | A desktop that is switched off each night would keep its seat among the holders. |
| Mark a member only when it comes back | A server with one outage in the last three days would still die unnoticed. |
| Go by the old mark until the Body is at version 6 | That can last as long as one phone is not upgraded, and would silence the alerts for a dead server meanwhile. |

**Cost.** A machine that is switched off at night without saying so needs attention each night, if it holds. Until a Body is at version 6, and each laptop has been awake once since, so does a sleeping laptop.

**Test.** `TestADeadHolderNeedsAttentionAndASleepingOneDoesNot` failed before.
