case "midwinter, when dusk is at about 16:35" {
  start = "2026-12-21T12:00:00+01:00"
  expect "lights" { payload = "off" }
  wait { until = "2026-12-21T16:32:00+01:00" }
  expect "lights" { values = [] }
  wait { until = "2026-12-21T16:38:00+01:00" }
  expect "lights" { payload = "on" }
  wait { until = "2026-12-21T23:00:00+01:00" }
  expect "lights" { payload = "off" }
}

case "after a power cut at dusk, the lights still come on" {
  start = "2026-06-21T21:00:00+02:00"
  expect "lights" { payload = "off" }
  down { until = "2026-06-21T22:45:00+02:00" }
  expect "lights" { payload = "on" }
}
