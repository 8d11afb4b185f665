# Periods of the sun

**Whether a period ends on the next day is decided once, for the place. An event that does not happen stands at solar noon or midnight, as already past or still pending.**

Sunset and dusk were both taken for about 18:00, so one to the other lasted a day. In a polar night no period had a start, and the lights stayed off.

| Option | Why not |
|---|---|
| Decide each day: an end before the start is tomorrow's | `"sunset"` to `"21:00"` would last 23 hours in June. |
| Search back for the last sunset and on for the next sunrise | The equation gives a day both events or neither, so the last event before a polar *day* is a sunset. It also says nothing about `"sunset"` to `"23:00"`. |
| **Put the missing event where the sun comes closest** | Chosen. Each day's period ends exactly where the next begins, so `days` and the timers work as elsewhere. |

Three details make that right.

- A missing event takes no offset. `"sunset+30m"` to `"sunrise-30m"` would otherwise go false for an hour each noon.
- A start that is still pending, or an end that is already past, makes no period. `"sunset"` to `"06:00"` would otherwise be true under the midnight sun.
- The night next to a polar day gets its other end, at solar midnight. Without it a `schedule` shuts the blinds at the last sunset and does not open them for weeks.

A test follows a year at 33 latitudes: night and day add up to the year, and change exactly as often as the schedule fires.

An end before 03:00 is always the next day's. Asking only whether sunrise ever precedes it would leave `"sunrise"` to `"01:00"` empty nearly all year
in Tromsø, for the sake of a few days around the midnight sun.

## The rules for days and nights in full

A moment at 02:30 runs at 03:30 when the clocks skip it, and only the first time when they repeat it. If the Body's time is set back, no moment runs twice, and `errors` says so.

A `during` ends on the next day if its `end` comes before its `start`, on the clock or in the order dawn, sunrise, sunset, dusk, or if it runs from an evening to a morning. So does one that starts by the sun and ends before 03:00, or before 06:00 if it never starts that early.
Otherwise it can be empty, as `"sunset"` to `"21:00"` is in summer.

While the sun does not rise or set, a `schedule` by it does not fire. `"sunset"` to `"sunrise"` lasts the whole polar night, and the reverse the whole polar day.
Against a clock time, a polar night runs from one solar noon to the next, and a polar day between solar midnights.
