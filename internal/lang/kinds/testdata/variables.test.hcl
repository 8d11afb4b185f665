case "an expression sees a variable as it was when the value came" {
  send "degrees" { values = [19, 21] }
  send "limit" { value = 25 }
  send "degrees" { values = [21, 27] }
  send "exact" { value = 25.5 }
  expect "hot" { values = [21.0, 27.0, 25.5] }
  expect "excess" { values = [0, 1, 1, 3] }
}

case "a gate has both its by and a variable" {
  send "degrees" { value = 30 }
  send "armed" { value = true }
  send "degrees" { values = [10, 31] }
  send "exact" { value = 32.5 }
  expect "alarm" { values = [31.0, 32.5] }
}

case "an effect reads variables" {
  send "degrees" { value = 21 }
  expect "phone" { body = "over 20" }
  send "owner" { value = "kim" }
  send "degrees" { value = 21 }
  expect "phone" {
    body    = "KIM: over 20"
    headers = { To = "kim" }
  }
}

case "waits that are under way follow, for every key" {
  send "rooms" { value = { room = "hall", busy = false } }
  wait { for = "4m" }
  send "rooms" { value = { room = "bath", busy = false } }
  wait { for = "2m" }
  send "linger" { value = "5m" }
  expect "vacant" { value = "hall" }
  wait { for = "2m" }
  send "linger" { value = "20m" }
  wait { for = "15m59s" }
  expect "vacant" { values = [] }
  wait { for = "1s" }
  expect "vacant" { value = "bath" }
}

case "a delay moves all that it holds" {
  send "parcels" { value = 1 }
  wait { for = "3m" }
  send "parcels" { value = 2 }
  send "linger" { value = "1h" }
  send "parcels" { value = 3 }
  wait { for = "30m" }
  expect "late" { values = [] }
  send "linger" { value = "31m" }
  expect "late" { value = 1 }
  send "parcels" { value = 4 }
  wait { for = "1m" }
  expect "late" { values = [2, 3] }
  wait { for = "29m59s" }
  expect "late" { values = [] }
  wait { for = "1s" }
  send "parcels" { value = 5 }
  wait { for = "31m" }
  expect "late" { values = [4, 5] }
}

case "a wait may be worked out from a variable, and is never below zero" {
  send "parcels" { value = 1 }
  send "linger" { value = "1m" }
  wait { for = "119s" }
  expect "settled" { values = [] }
  wait { for = "1s" }
  expect "settled" { value = 1 }
  send "linger" { value = "-5m" }
  send "parcels" { value = 2 }
  expect "settled" { value = 2 }
}

case "a period follows" {
  send "parcels" { values = [1, 2] }
  wait { for = "2m" }
  send "linger" { value = "1m" }
  send "parcels" { value = 3 }
  expect "seldom" { values = [1, 3] }
}

case "a watchdog that has heard nothing follows" {
  send "linger" { value = "3m" }
  wait { for = "179s" }
  expect "silent" { values = [] }
  wait { for = "1s" }
  expect "silent" { value = true }
  send "linger" { value = "1m" }
  wait { for = "1h" }
  expect "silent" { values = [] }
}

case "an alarm clock is set, moved, mistyped and turned off" {
  send "wake" { value = "07:00" }
  wait { until = "2026-01-06T06:30:00+01:00" }
  send "wake" { value = "07:30" }
  send "wake" { value = "half past" }
  expect "errors" { value = "expected a time" }
  send "wake" { value = "sunrise" }
  expect "errors" { value = "needs latitude" }
  wait { for = "1d" }
  send "wake" { value = null }
  wait { for = "7d" }
  expect "alarm_clock" { value = "2026-01-06T07:30:00+01:00" }
}

case "ticks start, change pace and stop" {
  wait { for = "1h" }
  send "pace" { value = "1h" }
  wait { for = "70m" }
  send "pace" { value = "15m" }
  wait { for = "21m" }
  send "pace" { value = "0s" }
  wait { for = "1h" }
  expect "tick" { values = ["2026-01-05T14:00:00Z", "2026-01-05T14:15:00Z", "2026-01-05T14:30:00Z"] }
}

case "a part of the day follows" {
  send "parcels" { value = 1 }
  expect "night" { value = false }
  send "bedtime" { value = "12:30" }
  send "parcels" { value = 2 }
  expect "night" { value = true }
  send "bedtime" { value = "14:00" }
  wait { for = "1h" }
  expect "night" { values = [false, true] }
  expect "by_night" { value = 2 }
}

case "a deploy that makes blocks read variables keeps their state, and gives them the present values" {
  program = "constant.hcl"
  send "degrees" { value = 23 }
  send "limit" { value = 30 }
  send "bedtime" { value = "12:00" }
  send "linger" { value = "30m" }
  send "rooms" { value = { room = "hall", busy = false } }
  send "parcels" { value = 1 }
  expect "excess" { value = 3 }
  deploy {}
  send "degrees" { values = [25, 31] }
  expect "excess" { values = [3, 4] }
  expect "night" { value = true }
  wait { for = "10m" }
  expect "vacant" { value = "hall" }
  expect "late" { value = 1 }
  wait { for = "19m59s" }
  expect "silent" { values = [] }
  wait { for = "1s" }
  expect "silent" { value = true }
}

case "a deploy keeps what has followed, and so does the way back" {
  send "parcels" { value = 1 }
  send "wake" { value = "13:20" }
  send "linger" { value = "30m" }
  deploy {}
  wait { for = "20m" }
  expect "alarm_clock" { value = "2026-01-05T12:20:00Z" }
  deploy {
    program = "constant.hcl"
    discard = ["alarm_clock", "armed", "night", "owner", "pace", "seldom", "settled", "silent", "tick", "wake"]
  }
  wait { for = "599s" }
  expect "late" { values = [] }
  wait { for = "1s" }
  expect "late" { value = 1 }
}
