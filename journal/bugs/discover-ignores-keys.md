# `discover` ignored keys that change what a device means

**Found by** two independent testers (models), on a household's day and on outside formats.

**How it showed.** `retain`, `off_delay`, a cover's range and a fan's speeds left no trace. An empty `payload_press` became `PRESS`, a null `payload_stop` became `STOP`, and `false` pressed a button.
A thermostat with one `value_template` for all its topics read nothing.

**Cause.** The code looked up the keys that it knew, and nothing looked at the rest.

**Fix.** An entity notes each key that is read, and every other is named, unless it is on a short list of keys for display. A list of the keys that matter would go stale with each release of Home Assistant; this way a new key is named by default.
`retain`, ranges, empty and null words and shared templates are followed. Going through the platforms also showed that a sensor took its device's shared command topic, and that a JSON light's brightness went without `"state": "ON"`.
`off_delay`, `expire_after` and availability are named and not followed, since each needs timers or joins whose use the program's author should choose.

**Cost.** More comments in what is printed.

**Test.** `TestEachKeyIsFollowedOrNamed` and `TestACoverThatCannotStopIsNotToldTo`, which failed before. They also fail if a printed block is not given a message.
