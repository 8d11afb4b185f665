case "the heating waits for the last window" {
  send "windows" { values = [for room in ["study", "bath"] : { topic = "zigbee2mqtt/windows/${room}", payload = "{\"contact\":false}" }] }
  wait { for = "30s" }
  expect "heating" { payload = "off" }
  send "windows" { value = { topic = "zigbee2mqtt/windows/study", payload = "{\"contact\":true}" } }
  expect "heating" { values = [] }
  send "windows" { value = { topic = "zigbee2mqtt/windows/bath", payload = "{\"contact\":true}" } }
  expect "heating" { payload = "auto" }
}

case "letting the cat in changes nothing" {
  send "windows" { value = { topic = "zigbee2mqtt/windows/study", payload = "{\"contact\":false}" } }
  wait { for = "10s" }
  send "windows" { value = { topic = "zigbee2mqtt/windows/study", payload = "{\"contact\":true}" } }
  wait { for = "1h" }
  expect "heating" { values = [] }
}
