# `discover` took a template that tests a part for one that picks it

**Found by** an independent tester (a model), on the operator's tools and the page.

**How it showed.** Under `{% if value_json.a %}true{% else %}false{% endif %}`, `null` and `""` gave no reading, where the template gives false. An alarm that cleared in that way stayed on.

**Cause.** The block read the part as a plain bool. So `2` or `"fault"`, for which the template gives true, failed too.

**Two fixes that failed.** The block was first made to give false for a part that is false, zero, empty, null or missing. A second tester (a model) found that `0.00`, `-0.0` and `0e0` gave true, so it learnt every spelling of zero (`767fec81`).
But a block reads the part as text, and cannot tell `"false"` from `false`. So `"false"`, `"0"` and `"unknown"` gave false, where the template takes any text for true. A cleared retained message gave false too, where it should give no reading. Neither was reported.

**Fix.** `discover` leaves such a reading out, with its usual comment. The owner knows what the device sends, and can write the block in four lines.
A template that only tests that the part is there, and then picks it, is still followed, since that is exact.

**Cost.** Fewer readings come from Home Assistant's format. How many fewer was not counted. Zigbee2MQTT's own format has no templates, and is preferred where a device has both. Blocks that were printed earlier stay as they are.

**Test.** Two cases of `TestEachFilterIsFollowedOrNamed`, which failed before.
