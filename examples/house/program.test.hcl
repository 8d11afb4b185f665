case "motion lights, with a run-on that is changed while it runs" {
  send "motion.hall.heard" { values = [for seen in [true, false] : { payload = jsonencode({ occupancy = seen }) }] }
  expect "lamp.hall.set" { payload = jsonencode({ state = "ON" }) }
  send "linger" { value = "5m" }
  wait { for = "4m" }
  expect "lamp.hall.set" { values = [] }
  wait { for = "1m" }
  expect "lamp.hall.set" { payload = jsonencode({ state = "OFF" }) }
  send "away" { value = true }
  send "motion.kitchen.heard" { payload = jsonencode({ occupancy = true }) }
  expect "lamp.kitchen.set" { values = [] }
}

case "a low battery is announced once" {
  send "battery" { values = [for left in [80, 14, 16, 12] : { topic = "zigbee2mqtt/door", payload = jsonencode({ battery = left }) }] }
  expect "phone" { body = "The battery of door is low." }
}

case "the dishwasher's pauses are not its end" {
  send "dishwasher.heard" { values = [for watts in [0, 1900, 1] : { payload = jsonencode({ power = watts }) }] }
  wait { for = "9m" }
  send "dishwasher.heard" { values = [for watts in [1900, 1] : { payload = jsonencode({ power = watts }) }] }
  wait { for = "9m" }
  expect "phone" { values = [] }
  wait { for = "1m" }
  expect "phone" { body = "The dishwasher has finished." }
}

case "the wake-up light follows its time, and the button stops it" {
  send "wake" { value = "07:00" }
  wait { until = "2026-01-06T07:08:00+01:00" }
  send "button.heard" { payload = jsonencode({ action = "single" }) }
  wait { for = "1h" }
  expect "bedroom_lamp.set" { values = [for level in [50, 100] : { payload = jsonencode({ brightness = level }) }] }
}

case "the lamp dims while the button is held" {
  send "button.heard" { payload = jsonencode({ action = "hold" }) }
  wait { for = "700ms" }
  send "button.heard" { payload = jsonencode({ action = "release" }) }
  wait { for = "1m" }
  expect "dimmer.set" { values = [for n in range(2) : { payload = jsonencode({ brightness_step = -10 }) }] }
}

case "a leak shuts the valve, and is announced until it is dry" {
  send "leak.heard" { payload = jsonencode({ water_leak = true }) }
  expect "valve.set" { payload = jsonencode({ state = "OFF" }) }
  wait { for = "6m" }
  send "leak.heard" { payload = jsonencode({ water_leak = false }) }
  wait { for = "1h" }
  expect "phone" { values = [for n in range(2) : { body = "Water is leaking!" }] }
}

case "the boiler takes the cheapest hours" {
  send "prices" { value = [for hour in range(24) : { hour = hour, cents = 10.5 + abs(hour - 16) }] }
  wait { until = "2026-01-05T14:59:00+01:00" }
  expect "boiler.set" { payload = jsonencode({ state = "OFF" }) }
  wait { for = "3h" }
  expect "boiler.set" { payload = jsonencode({ state = "ON" }) }
  wait { for = "1m" }
  expect "boiler.set" { payload = jsonencode({ state = "OFF" }) }
}

case "the lounge is lit in the evening only while nobody is home" {
  wait { for = "1d" }
  expect "lounge_lamp.set" { values = [] }
  send "away" { value = true }
  wait { until = "2026-01-06T17:00:00+01:00" }
  expect "lounge_lamp.set" { payload = jsonencode({ state = "ON" }) }
  wait { for = "4h" }
  expect "lounge_lamp.set" { payload = jsonencode({ state = "OFF" }) }
}

case "the thermostat follows its target at once" {
  send "lounge.heard" { payload = jsonencode({ temperature = 19 }) }
  send "target" { value = 18 }
  expect "radiator.set" { values = [for state in ["ON", "OFF"] : { payload = jsonencode({ state = state }) }] }
}

case "an impatient visitor is announced once" {
  send "doorbell" { values = [true, true, true] }
  expect "phone" { body = "Someone is at the door." }
}

case "the owner hears of a dead host, and not of a sleeping laptop" {
  send "troubles" {
    values = [for host in ["laptop", "pi"] : {
      kind = "away", subject = host, text = "${host} is not answering", cause = "", over = false, sleeper = host == "laptop"
    }]
  }
  expect "owner" { body = "pi is not answering" }
}
