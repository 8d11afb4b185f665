# Runs the fan above 70% humidity, and until five minutes after it is back below 60%.
name = "shower-fan"

const {
  broker = "mqtt://127.0.0.1:1883"
}

# ESPHome sends a bare number, or nan.
mqtt_in "humidity" {
  broker       = const.broker
  topic        = "bathroom/sensor/humidity/state"
  type         = float
  skip_missing = true
}

threshold "steamy" {
  from = humidity
  on   = value > 70
  off  = value < 60
}

filter "start" {
  from = steamy
  when = value
}

held "stop" {
  from = steamy
  when = !value
  for  = "5m"
}

changed "running" {
  from = [start, stop]
}

mqtt_out "fan" {
  from       = running
  broker     = const.broker
  topic      = "cmnd/fan/POWER"
  payload    = value ? "ON" : "OFF"
  repeatable = true
}
