# A gate got no last value from a source that the same deploy edited

**Found by** an independent tester (a model), on deploys.

**How it showed.** One deploy gave an `mqtt_in` `skip_missing = true`, and added a gate by it. The gate stayed shut until the device next changed, and nothing said so.

**Cause.** The plan of a handover took any edit of a source for a change of device.

**Fix.** The host that checks a deploy asks an edited `mqtt_in` or `sensor` whether it still hears all that it did, and notes that in the deploy (`StateEdit.Hears`).
Its last value then fills new slots, as if the edit had been deployed first. For any other edited source, the deploy says that there is none.

**Cost.** One more optional field in a deploy. Stored ones lack it, and are planned as before.

**Tests.** `TestASourceThatIsEditedWithItsNewGateFillsItIfItHearsTheSame` and `TestAPreviewSaysThatASourceWithAnotherAddressGivesNoLastValue`, which failed before.
