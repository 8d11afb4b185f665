# A discovered trigger fired for another device's code

**Found by** an independent tester (a model), on discovery.

**How it showed.** A doorbell and a panic button shared a radio bridge's topic. `discover` gave them equal blocks and no comment, so the doorbell fired both.

**Cause.** A trigger's `payload` was counted as followed, on the guess that a topic belongs to one device.

**Fix.** A `filter` passes only the payloads that the device's triggers announce, unless one of them takes any. A payload behind a template that converts to a number is named as left out.

**Cost.** A device's action that it has yet to announce does not pass. Add it to the filter's list.

**Test.** `TestATriggerFiresOnlyForItsDevicesPayloads` failed before. The trigger's case in `TestEachKeyIsFollowedOrNamed` now also sends a payload that must not pass.
