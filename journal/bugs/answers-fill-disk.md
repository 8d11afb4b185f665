# A request's answers passed every limit

**Found by** an independent tester (a model), on access and quotas.

**How it showed.** Under `set limit 8MiB` a Body stored 190 MiB of answers, while `status` called the `request` paused. On small disks all Bodies stopped for good.

**Cause.** A pause held only the runner's unit. The effect went on through its waiting orders, and its answers came in acknowledgements, which no limit looks at.

**Fix.** The leader grants a paused effect with an output no new claim. Its waiting orders are not counted against it, but pause its sources, since its own device is what empties them.

**Cost.** Actions under way still bring their answers, so the limit can be passed by `parallel` of them.

**Test.** `TestAnswersStopAtTheLimit`.
