case "steps and waits" {
  send "go" { value = 1 }
  expect "wash" { value = "fill 1" }
  wait { for = "10m" }
  expect "wash" { value = "spin" }
  wait { for = "59s" }
  expect "wash" { values = [] }
  wait { for = "1s" }
  expect "wash" { value = "done" }
}

case "another value restarts it, unless the block says not to" {
  send "go" { value = 3 }
  wait { for = "90s" }
  send "soak" { value = "2m" }
  send "go" { value = 2 }
  wait { for = "1h" }
  expect "wash" { values = ["fill 3", "fill 2", "spin", "done"] }
  expect "once" { values = [0, 1, 2] }
  send "go" { value = 1 }
  wait { for = "1m" }
  expect "once" { value = 0 }
  expect "wash" { value = "fill 1" }
}

case "a connection cancels it" {
  send "go" { value = 1 }
  send "halt" { value = true }
  wait { for = "1h" }
  expect "wash" { value = "fill 1" }
}

case "a value for which when is false cancels its key alone" {
  send "buttons" { value = { name = "a", down = true } }
  send "buttons" { value = { name = "b", down = true } }
  wait { for = "1s" }
  send "buttons" { value = { name = "a", down = false } }
  wait { for = "1h" }
  expect "dim" { values = ["a0", "b0", "b1", "b2"] }
}

case "it goes on through a deploy" {
  send "go" { value = 1 }
  deploy {}
  wait { for = "11m" }
  expect "wash" { values = ["fill 1", "spin", "done"] }
}

case "too many steps" {
  send "go" { value = 1001 }
  expect "errors" { value = "1000 steps at most" }
}

case "dates of the month" {
  wait { until = "2026-03-20T00:00:00Z" }
  expect "rent" { values = ["2026-01-15T08:00:00Z", "2026-01-31T08:00:00Z", "2026-02-15T08:00:00Z", "2026-02-28T08:00:00Z", "2026-03-15T08:00:00Z"] }
  expect "first_monday" { values = ["2026-02-02T08:00:00Z", "2026-03-02T08:00:00Z"] }
}

case "a date that is years away" {
  wait { until = "2028-03-01T00:00:00Z" }
  expect "leap" { value = "2028-02-29T08:00:00Z" }
}
