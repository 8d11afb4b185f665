name = "bodyline-demo"

type "Reading" {
  room   = string
  tenths = int
}

input "readings" {
  type  = Reading
  needs = ["sensor"]
}

mqtt_in "devices" {
  topic   = "demo/readings"
  payload = Reading
}

filter "sane" {
  from = [readings, devices]
  when = value.tenths > -500
}

fold "totals" {
  from  = sane
  needs = ["storage"]
  key   = value.room
  start = { count = 0, sum = 0 }
  next  = { count = state.count + 1, sum = state.sum + value.tenths }
  emit  = { room = value.room, count = state.count, mean = div(state.sum, state.count) }
}

map "notices" {
  from = totals
  to   = "${value.room} averages ${fixed(value.mean / 10, 1)} °C after reading ${value.count}"
}

output "screen" {
  from  = notices
  needs = ["display"]
}

display "latest" { from = notices }

mqtt_out "announce" {
  from   = notices
  topic  = "demo/notices"
  retain = true
}
