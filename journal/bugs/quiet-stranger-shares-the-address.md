# The Body keeps an address that a later, quiet stranger answers for

**Found by** an independent tester (a model), on the one address.

**How it showed.** A machine with another broker was given the Body's address as its second, and so broadcast nothing from it. It took all 20 messages of a device, and `health` passed.

**Cause.** The owner probes only before it takes the address. A stranger's answers go straight to the devices that ask.

**Still open.** The remedy is to probe again now and then, but two answers must be told from a stranger's first. A second interface of the owner's own machine answers too, which today counts as a former owner and resets the devices' connections. A repeater that answers on the owner's behalf would count as a stranger, and take the address away for good. Nothing has been tried.

**Test.** `TestAnOwnerAsksAgainWhetherAnotherAnswersForTheAddress` is marked to fail.
