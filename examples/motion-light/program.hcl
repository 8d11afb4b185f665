# Lights each room on movement, but only while someone is home.
name = "motion-light"

const {
  broker = "mqtt://127.0.0.1:1883"
}

# Set it with: echo false | bodyline send home
variable "home" {
  start = true
}

group "room" {
  param "linger" { default = "2m" }

  mqtt_in "occupied" {
    broker = const.broker
    topic  = "zigbee2mqtt/${param.name}_motion"
    path   = ["occupancy"]
    type   = bool
  }

  gate "wanted" {
    from = occupied
    by   = home
    when = value && latest
  }

  held "empty" {
    from = occupied
    when = !value
    for  = param.linger
  }

  changed "lit" {
    from = [wanted, empty]
  }

  # It has no expiry, since nothing would send a dropped OFF again.
  mqtt_out "lamp" {
    from       = lit
    broker     = const.broker
    topic      = "zigbee2mqtt/${param.name}_lamp/set"
    payload    = { state = value ? "ON" : "OFF" }
    repeatable = true # twice OFF does no harm, and one left in doubt keeps the lamp on
  }
}

room "hall" {}
room "stairs" {}
room "kitchen" { linger = "10m" }
