# A drill took the home's address, and swallowed its webhooks

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A backup was recovered on a laptop with `--keep-devices`, and never released. The home's hosts were then off for 6 s. The laptop took the Body's address, and the returning home left it alone, as it would a printer's. Twenty webhooks got 200, and the home had none of them.

**Cause.** The hold was built for sources and effects. The address came later, as a setting, and a recovery copies all settings.

**Fix.** All that acts on the address or reports it asks `View.Address`, which gives none while the Body is held. That covers the `.local` name too. This is all that a recovered Body inherits:

| Inherited | Until `release` |
|---|---|
| Sources, effects and the broker's queues | Held |
| The address and its name | Not taken |
| The schedule of backups | No backup is taken. |
| Devices' tokens | On a host of both Bodies, [they lead to the ancestor](drill-beside-refuses-devices.md). |
| MQTT users and the broker's certificate | They work, but only at a port that was opened for the new Body. |
| Relays and their secret | They work, and share the home's quota. A relay tells hosts apart by their Body's identity, so no call goes astray. |
| The program, state, labels and other settings | They concern only the new Body. |

Holding the relays too was rejected on paper. `release` waits for components to catch up, and their only host may be one that only a relay reaches.

**Cost.** After a true loss, devices that use the address return at `release`, and no longer at the first start.

**Tests.** `TestADrillLeavesTheAddressAndTheNameOfAHomeThatIsOff`, which failed before. `TestEachInheritedSettingIsWithheldOrHarmless` fails for any new setting until it is classed.
