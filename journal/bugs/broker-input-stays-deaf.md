# An input that was deployed at the limit of subscriptions stayed deaf

**Found by** an independent tester (a model), on limits and a full Body.

**How it showed.** Clients had used up the broker's subscriptions, and a new `mqtt_in` was refused its filter, with a report. Long after those clients had gone, ten messages for it were acknowledged, and none entered.

**Cause.** An input subscribes only when the program or the plan changes.

**Fix.** The total no longer applies to inputs. Trying again when room comes free would still lose what came meanwhile.

**Cost.** A program's filters can add to the 64 MiB that subscriptions may take. Each input still has the limit of one session.

**Test.** `TestClientsCannotUseUpTheProgramsSubscriptions`, which failed before.
