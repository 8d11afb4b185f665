# A discovered block refused what its device had announced

**Found by** an independent tester (a model), on a household's day.

**How it showed.** A keypad that lists `recall_*` sent `recall_3`, and a relay whose `payload_on` is a JSON object sent just that. Both went to `errors`.

**Cause.** Any list of words became a closed enum. The tests showed that most blocks passed `check`, and not that they read anything.

**Fix.** Zigbee actions, patterns and words that are JSON are read as `string`. A bool looks its word up in a map, so a third word is still an error and never `false`.
The first try stopped there, and an existing test caught that a `string` keeps the empty action that Zigbee2MQTT sends after each press. A `filter` now drops it.

**Cost.** `check` no longer catches a misspelt action, and each action has two blocks.

**Test.** `TestAZigbeeDeviceKeepsItsCodesAndAllItsActions` and `TestEachKeyIsFollowedOrNamed`, which failed before.
Outside the test suite, the blocks for all 4,739 definitions of `zigbee2mqtt` 2.14.4 were fed once: 6,640 distinct features in its own format and 6,399 in Home Assistant's, with no failure. The stricter templates lost none of them.
The messages were made from what `discover` had understood, so this shows that the blocks work, and not that devices speak so.
