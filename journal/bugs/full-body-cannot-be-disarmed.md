# A full Body could not be disarmed

**Found by** an independent tester (a model), on limits.

**How it showed.** One variable opened a gate for a camera's clips, and another for a siren. The clips filled the Body. Disarming was then refused, while the door still sounded the siren.

**Cause.** A full Body refused every input upstream of a large backlog, even one that only steers a gate.

**Fix.** That search no longer follows a gate's `by`. Such an input is still refused if it has a large backlog of its own, or once the Body is a quarter over its limit.
Other links that are only remembered are still followed, since a `combine`, a wait that follows a variable, or a custom kind may emit for each of their values.

**What that fix broke.** Another independent tester (a model) found that the pauses, which begin an eighth over the limit, still followed `by`. The variable's value was saved, but the variable did not run, so every gate that it steered waited for it, even the siren's. Refusals and pauses now use one search.
A busy `by` also piled up before its paused gate, until every input was refused. A paused component that holds a 64th of the limit now has its inputs refused. `TestAByThatPilesUpInAnOverfullBodyIsRefused` shows that.

**Tests.** `TestAGateThatFillsTheBodyCanBeShut` and `TestAVariableThatIsSetInAnOverfullBodyStillSteersItsOtherGates` failed before.
