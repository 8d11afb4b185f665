case "each room lingers for its own time" {
  send "hall.occupied" { values = [for seen in [true, true, false] : { payload = jsonencode({ occupancy = seen }) }] }
  send "kitchen.occupied" { values = [for seen in [true, false] : { payload = jsonencode({ occupancy = seen }) }] }
  expect "hall.lamp" {
    topic   = "zigbee2mqtt/hall_lamp/set"
    payload = jsonencode({ state = "ON" })
  }
  expect "kitchen.lamp" { payload = jsonencode({ state = "ON" }) }
  wait { for = "2m" }
  expect "hall.lamp" { payload = jsonencode({ state = "OFF" }) }
  expect "kitchen.lamp" { values = [] }
  wait { for = "8m" }
  expect "kitchen.lamp" { payload = jsonencode({ state = "OFF" }) }
  expect "stairs.lamp" { values = [] }
}

case "the cat does not light an empty house" {
  send "home" { value = false }
  send "hall.occupied" { payload = jsonencode({ occupancy = true }) }
  expect "hall.lamp" { values = [] }
}
