# Nobody answered for the Body's name

**Found by** an independent tester (a model), on MQTT.

**How it showed.** The address went to a host that ran with `--mdns=false`. The `.local` name then got no answer, although two other hosts could have given one.

**Cause.** One appointment covered both the address and the name.

**Fix.** If the appointed host cannot answer, the first member in touch that can does so, and gives the address while the owner has it. Each member works that out from the offers that it already hears, so nothing new is sent.
Preferring an owner with multicast would not do, since the only host with the privileges may be the one without it.

**Cost.** Two members that cannot reach each other may both answer, with the same address.

**Test.** `TestAnotherHostAnswersForAnOwnerWithoutMulticast`, which failed before.
