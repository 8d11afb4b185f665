case "it heats to the target, and follows a new one" {
  send "celsius" { values = [for c in [19, 20, 20.4] : { payload = jsonencode({ "DS18B20-1" = { Temperature = c } }) }] }
  expect "heater" { payload = "ON" }
  send "celsius" { payload = jsonencode({ "DS18B20-1" = { Temperature = 20.6 } }) }
  expect "heater" { payload = "OFF" }
  send "target" { value = 22 }
  expect "heater" { payload = "ON" }
}

case "a quiet sensor switches the heater off until it is back" {
  send "celsius" { payload = jsonencode({ "DS18B20-1" = { Temperature = 18 } }) }
  expect "heater" { payload = "ON" }
  wait { for = "10m" }
  send "celsius" { payload = jsonencode({ "DS18B20-1" = { Temperature = null } }) }
  wait { for = "5m" }
  expect "heater" { payload = "OFF" }
  send "celsius" { payload = jsonencode({ "DS18B20-1" = { Temperature = 17 } }) }
  expect "heater" { payload = "ON" }
}
