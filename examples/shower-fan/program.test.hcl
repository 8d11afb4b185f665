case "the fan does not chatter, and runs on" {
  send "humidity" { values = [for h in ["71", "69", "72", "nan", "65"] : { payload = h }] }
  expect "fan" { payload = "ON" }
  send "humidity" { payload = "59.5" }
  wait { for = "4m59s" }
  expect "fan" { values = [] }
  wait { for = "1s" }
  expect "fan" { payload = "OFF" }
}

case "a second shower during the run-on keeps it running" {
  send "humidity" { values = [{ payload = "80" }, { payload = "55" }] }
  wait { for = "3m" }
  send "humidity" { payload = "80" }
  wait { for = "1h" }
  expect "fan" { payload = "ON" }
}

case "what cannot be read is reported" {
  send "humidity" { payload = "damp" }
  expect "errors" { value = "humidity: cannot read" }
}
