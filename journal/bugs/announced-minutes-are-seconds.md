# A duration that was announced in minutes was shown and set in seconds

**Found by** two independent testers (models), on a household's day and on outside formats.

**How it showed.** With `announce = { unit = "min" }`, two minutes appeared as 120 min, and setting 5 gave five seconds.
A record dropped its `unit`, an `int` offered steps of 0.5 that it then refused, 95 was saved under `max = 30`, and typed text lost its quotes and outer spaces.

**Cause.** The attributes were copied into the description and used nowhere else. Settings came through a plain `mqtt_in`, which knew only the type.

**Fix.** From language 5, each attribute is checked against the type. The state is published in the unit, and stored in seconds, so that a deploy that changes the unit converts the last value.
A new part, `NAME.setting`, reads what is published by the same attributes. An `emit` on the `mqtt_in` could have converted units, but could not have said why it refused a value.
The first fix (35522b86) missed the upgrade. On a real host that came from 776ca872, the next deploy kept the announcement as unchanged, so 30 seconds stayed retained as 30 min. Its fingerprint now differs in language 5.

**Cost.** One more stateless component for each variable that can be set. A program that was deployed before version 5 behaves as before until its next deploy, because hosts of both builds must compile it alike.
An empty text still clears the retained state. MQTT cannot retain it, and any stand-in would be a wrong value to other subscribers.
The names of device classes are not checked against Home Assistant's lists, which grow with its releases.

**Test.** `TestAVariableIsShownAndSetAsItWasAnnounced`, `TestTheFirstDeployInLanguage5EditsAnAnnouncement` and `TestWhatCannotBeAnnouncedIsRefusedOnlyInNewPrograms`, which failed before.
