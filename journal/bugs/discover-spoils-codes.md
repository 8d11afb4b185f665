# `discover` wrote the code 5592405 as 5.592405e+06

**Found by** two independent testers (models), on a household's day and on outside formats.

**How it showed.** A radio socket whose `payload_on` was a JSON number was sent a code that it did not know, and its reports went to `errors`.

**Cause.** Announcements were decoded into `float64`, and printed with `fmt.Sprint`.

**Fix.** Both formats are decoded with numbers left as their digits, which also mends options, identifiers and Zigbee values. A JSON bool becomes `True` or `False`, as Python spells it, since devices are made to work with Home Assistant.

**Cost.** None. Blocks that were printed earlier must be printed again.

**Test.** `TestEachKeyIsFollowedOrNamed` and `TestAZigbeeDeviceKeepsItsCodesAndAllItsActions`, which failed before.
