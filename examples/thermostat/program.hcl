# Holds a room near its target, and switches off if the sensor goes quiet.
name = "thermostat"

const {
  broker = "mqtt://127.0.0.1:1883"
}

mqtt_in "celsius" {
  broker       = const.broker
  topic        = "tele/living/SENSOR"
  path         = ["DS18B20-1", "Temperature"]
  type         = float
  skip_missing = true
}

# Set it with: echo 21.5 | bodyline send target
variable "target" {
  start = 20.0
}

watchdog "quiet" {
  from = celsius
  for  = "15m"
}

combine "room" {
  from  = { celsius = celsius, target = target, quiet = quiet }
  start = { quiet = false }
}

threshold "heat" {
  from = room
  on   = !value.quiet && value.celsius < value.target - 0.5
  off  = value.quiet || value.celsius > value.target + 0.5
}

mqtt_out "heater" {
  from       = heat
  broker     = const.broker
  topic      = "cmnd/heater/POWER"
  payload    = value ? "ON" : "OFF"
  repeatable = true
}

display "panel" {
  from = room
  keep = 1
}
