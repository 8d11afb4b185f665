# Zigbee2MQTT's devices, each used under its friendly name.

group "reading" {
  param "device" { default = param.name }
  param "field" {}
  param "type" { default = bool }
  emit = heard

  mqtt_in "heard" {
    topic        = "zigbee2mqtt/${param.device}"
    path         = [param.field]
    type         = param.type
    skip_missing = true
  }
}

group "command" {
  param "device" { default = param.name }
  param "from" {}
  param "payload" { default = { state = value ? "ON" : "OFF" } }

  mqtt_out "set" {
    from    = param.from
    topic   = "zigbee2mqtt/${param.device}/set"
    payload = param.payload
  }
}
