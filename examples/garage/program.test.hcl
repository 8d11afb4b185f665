case "movement starts the ten minutes again" {
  send "shut" { payload = jsonencode({ contact = false, battery = null }) }
  wait { for = "9m" }
  send "moving" { payload = jsonencode({ occupancy = true }) }
  send "moving" { payload = jsonencode({ occupancy = false }) }
  wait { for = "9m" }
  expect "notice" { values = [] }
  wait { for = "1m" }
  expect "notice" {
    topic   = "home/notices"
    payload = "The garage has been open for ten minutes."
  }
  wait { for = "5h" }
}

case "a door that is shut in time" {
  send "shut" { payload = jsonencode({ contact = false }) }
  wait { for = "9m" }
  send "shut" { payload = jsonencode({ contact = true }) }
  wait { for = "1h" }
  expect "notice" { values = [] }
}
