case "held" {
  send "n" { value = 11 }
  wait { for = "59s" }
  send "n" { values = [1, 12] }
  wait { for = "59s" }
  send "n" { value = 13 }
  expect "held" { values = [] }
  wait { for = "1s" }
  expect "held" { value = 13 }
  send "n" { value = 14 }
  wait { for = "1h" }
  send "n" { values = [2, 3] }
  expect "held.ended" { value = 2 }
}

case "debounce" {
  send "n" { values = [1, 2] }
  wait { for = "30s" }
  send "n" { value = 3 }
  wait { for = "30s" }
  expect "settled" { value = 2 }
  wait { for = "30s" }
  expect "settled" { value = 3 }
  wait { for = "1h" }
}

case "watchdog" {
  wait { for = "1h" }
  expect "silent" { value = true }
  send "n" { values = [1, 2] }
  expect "silent" { value = false }
  wait { for = "59s" }
  send "n" { value = 1 }
  wait { for = "59s" }
  expect "missing" { value = { key = "2", quiet = true } }
  send "n" { value = 2 }
  expect "missing" { value = { key = "2", quiet = false } }
}

case "rate_limit" {
  send "n" { values = [1, 2] }
  send "n" { values = [3, 4] }
  expect "two" { values = [1, 2] }
  expect "two.dropped" { values = [3, 4] }
  expect "newest" { value = 1 }
  expect "newest.dropped" { values = [2, 3] }
  wait { for = "1m" }
  send "n" { value = 5 }
  expect "two" { value = 5 }
  expect "newest" { value = 4 }
  wait { for = "1h" }
  expect "newest" { value = 5 }
}

case "delay" {
  send "n" { values = [1, 2] }
  expect "paced" { value = 1 }
  wait { for = "15s" }
  send "n" { value = 3 }
  expect "paced" { value = 2 }
  wait { for = "44s" }
  expect "paced" { value = 3 }
  expect "later" { values = [] }
  wait { for = "1s" }
  expect "later" { values = [1, 2] }
  wait { for = "15s" }
  expect "later" { value = 3 }
}

case "a delay keeps order through an outage" {
  send "n" { values = range(12) }
  down { for = "1d" }
  expect "later" { values = range(12) }
}

case "window" {
  send "n" { values = [1, 2] }
  wait { for = "30s" }
  send "n" { values = [3, 4] }
  expect "threes" { value = [1, 2, 3] }
  expect "last" { values = [[1], [1, 2], [1, 2, 3], [2, 3, 4]] }
  wait { for = "59s" }
  send "n" { value = 5 }
  wait { for = "1s" }
  expect "threes" { value = [4, 5] }
  send "n" { value = 6 }
  expect "last" { values = [[3, 4, 5], [5, 6]] }
}

case "script" {
  send "n" { values = [0, 0] }
  wait { for = "900ms" }
  send "n" { value = 0 }
  wait { for = "1m" }
  expect "clicks" { value = 3 }
}

case "a script cannot spin on its own deadline" {
  send "once" { value = 0 }
  expect "restless" { values = [1, 1] }
  expect "errors" { value = "deadline in the past" }
}

case "feedback" {
  send "count" { value = 4 }
  wait { for = "1500ms" }
  expect "less" { values = [3, 2] }
  wait { for = "1h" }
  expect "less" { values = [1, 0] }
}
