# Lights each room on movement, but only while someone is home. It uses the Body's own broker.
name = "motion-light"

# Set it with: echo false | bodyline send home
variable "home" {
  start = true
}

group "room" {
  param "linger" { default = "2m" }

  mqtt_in "occupied" {
    topic = "zigbee2mqtt/${param.name}_motion"
    path  = ["occupancy"]
    type  = bool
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
    from    = lit
    topic   = "zigbee2mqtt/${param.name}_lamp/set"
    payload = { state = value ? "ON" : "OFF" }
  }
}

room "hall" {}
room "stairs" {}
room "kitchen" { linger = "10m" }
