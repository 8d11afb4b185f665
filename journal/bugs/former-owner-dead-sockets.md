# A former owner of the address kept its devices' dead connections

**Found by** an independent tester (a model), and the last case by the benchmark with 1,000 devices.

**How it showed.** The owner was paused for 0.8 s, and came back after the address had moved. It took 22 commands at QoS 0 for a lamp that had been reset, and the lamp's return published its will.
A CONNECT that had waited in the paused host's kernel evicted the same lamp's later connection. And when the address came back to a host, 12% of a crowd were never reset.

**Cause.** A socket at an address that the host has lost shows nothing. The device's packets, its reset included, go to the new owner. A closed one lingers for minutes, and swallows the answer to a tickle for a later connection from the same port.

**Fix.** When the member gives the address up, the listener ends each connection to it as lost with its host, and admits none that waits. That happens on the loop, before the next leader stream opens,
so the broker sends nothing that it has kept. Sockets at the address close without lingering.

**Cost.** An owner that loses its majority for a moment makes its devices connect again, even if it then keeps the address.

**Test.** `TestAFormerOwnerKeepsNoConnectionAtTheAddress` and `TestTheLightWorksAfterAnyLossOfTheAddressesHost`, which both failed before. No test of the project has the waiting CONNECT.
