# Uses the kinds that came with format 4. upgrade_cottage_write_test.go fills it.
zone = "Europe/Berlin"

variable "armed" { start = false }
variable "target" { start = 20 }

mqtt_in "rooms" {
  topic   = "rooms/+"
  payload = float
  emit    = { room = topic, celsius = value }
}

history "climate" {
  from = rooms
  key  = value.room
  keep = "36500d"
}

filter "cold" {
  from = rooms
  when = value.celsius < target
}

gate "alarm" {
  from = cold
  by   = armed
}

fold "counts" {
  from  = alarm
  key   = value.room
  start = 0
  next  = state + 1
  emit  = { room = value.room, count = state }
}

mqtt_out "report" {
  from    = counts
  topic   = "cold/${value.room}"
  payload = value.count
  retain  = true
}

output "alarms" { from = alarm }
input "bell" { type = string }
output "rung" { from = bell }

tile "target" {
  min = 15
  max = 25
}
