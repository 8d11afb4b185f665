# Pauses the heating while any window has been open for more than half a minute.
name = "window-heating"

const {
  broker = "mqtt://127.0.0.1:1883"
}

mqtt_in "windows" {
  broker  = const.broker
  topic   = "zigbee2mqtt/windows/+"
  path    = ["contact"]
  payload = bool
  emit    = { window = topic, open = !value }
}

fold "any_open" {
  from  = windows
  start = {}
  next  = put(state, value.window, value.open)
  emit  = anytrue(values(state))
}

held "airing" {
  from = any_open
  for  = "30s"
}

mqtt_out "heating" {
  from       = [airing, airing.ended]
  broker     = const.broker
  topic      = "heating/mode/set"
  payload    = value ? "off" : "auto"
  repeatable = true
}
