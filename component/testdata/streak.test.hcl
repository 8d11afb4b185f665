case "a streak survives a move, and ends an hour after its last reading" {
  send "readings" { values = [{ room = "hall", celsius = 26 }, { room = "hall", celsius = 20 }] }
  down { for = "30m" }
  send "readings" { value = { room = "hall", celsius = 30 } }
  wait { for = "59m" }
  expect "heat" { values = [] }
  wait { for = "1m" }
  expect "heat" { value = { room = "hall", readings = 2, peak_celsius = 30 } }
}
