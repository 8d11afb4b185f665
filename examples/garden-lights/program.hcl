# Lights the garden from dusk until eleven.
name = "garden-lights"
zone = "Europe/Berlin"

during "evening" {
  start     = "dusk"
  end       = "23:00"
  latitude  = 52.52
  longitude = 13.40
}

# A Shelly relay.
mqtt_out "lights" {
  from       = evening
  broker     = "mqtt://127.0.0.1:1883"
  topic      = "shellies/garden/relay/0/command"
  payload    = value ? "on" : "off"
  repeatable = true
}
