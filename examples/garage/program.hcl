# Warns when the garage has been open for ten minutes with nobody moving in it.
name = "garage"

const {
  broker = "mqtt://127.0.0.1:1883"
}

mqtt_in "shut" {
  broker = const.broker
  topic  = "zigbee2mqtt/garage_door"
  path   = ["contact"]
  type   = bool
}

mqtt_in "moving" {
  broker = const.broker
  topic  = "zigbee2mqtt/garage_motion"
  path   = ["occupancy"]
  type   = bool
}

combine "garage" {
  from  = { shut = shut, moving = moving }
  start = { moving = false }
}

held "forgotten" {
  from = garage
  when = !value.shut && !value.moving
  for  = "10m"
}

mqtt_out "notice" {
  from    = forgotten
  broker  = const.broker
  topic   = "home/notices"
  payload = "The garage has been open for ten minutes."
}
