# A retained message on which the broker hung up blocked all behind it

**Found by** an independent tester (a model), with a mock of a 3.1.1 broker.

**How it showed.** The output sent the same few messages again and again, and later values waited until the owner dropped one.

**Cause.** Such a broker can deny a publish only by hanging up. That looks like a lost connection, after which a repeatable action is always tried again. At QoS 0 it is not even known which message did it.

**Fix.** Messages that were under way when a connection ended are sent one at a time, each after an answered ping. One that ends three such connections goes into doubt, by the new `component.InDoubt`.

**Not chosen.** Failing it, since the broker may have passed it on first. Counting timeouts too, which would let a frozen broker put a retained OFF in doubt.

**Cost.** One or two more round trips for each of those messages.

**Test.** `TestAMessageOnWhichTheBrokerHangsUpGoesIntoDoubtAndTheRestGoOn`, which failed before at both QoS.
