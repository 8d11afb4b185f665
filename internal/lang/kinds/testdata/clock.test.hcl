case "the night on which 02:30 does not come" {
  start = "2026-03-28T12:00:00+01:00"
  wait { for = "48h" }
  expect "night" { values = ["2026-03-29T03:30:00+02:00", "2026-03-30T02:30:00+02:00"] }
  expect "daily" { values = ["2026-03-29T11:00:00Z", "2026-03-30T11:00:00Z"] }
}

case "the night on which 02:30 comes twice" {
  start = "2026-10-24T12:00:00+02:00"
  wait { until = "2026-10-25T02:10:00+01:00" }
  wait { until = "2026-10-26T12:00:00+01:00" }
  expect "night" { values = ["2026-10-25T02:30:00+02:00", "2026-10-26T02:30:00+01:00"] }
}

case "days" {
  wait { for = "7d" }
  expect "weekend" { values = flatten([for day in [10, 11] : [for hour in [7, 8] : time("2026-01-${day}T0${hour}:00:00Z")]]) }
}

case "after an outage a schedule runs late, or reports the skip" {
  start = "2026-01-09T12:00:00+01:00"
  down { until = "2026-01-11T08:30:00+01:00" }
  expect "night" { value = "2026-01-11T02:30:00+01:00" }
  expect "daily" { value = "2026-01-10T12:00:00+01:00" }
  expect "weekend" { values = [] }
  expect "errors" { values = ["night: skipped 1 run", "weekend: skipped 3 run"] }
  down { until = "2026-01-11T09:00:30+01:00" }
  expect "weekend" { value = "2026-01-11T09:00:00+01:00" }
}

case "during" {
  expect "sleep" { value = false }
  send "n" { value = 1 }
  wait { until = "2026-01-05T22:00:00+01:00" }
  expect "sleep" { value = true }
  send "n" { value = 2 }
  wait { until = "2026-01-06T05:59:59+01:00" }
  expect "sleep" { values = [] }
  wait { for = "6d" }
  expect "sleep" { value = false }
  expect "office" { value = 1 }
  expect "office.outside" { value = 2 }
}

case "a period that would end before the sun sets never starts" {
  start = "2026-06-20T12:00:00+02:00"
  wait { for = "3d" }
  expect "evening" { value = false }
}
