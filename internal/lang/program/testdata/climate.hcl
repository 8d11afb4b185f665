name = "climate"
zone = "Europe/Berlin"

type "Reading" {
  room   = string
  tenths = int
  window = optional(enum("open", "shut"))
}

input "readings" {
  type  = Reading
  needs = ["sensor"]
}

filter "sane" {
  from = readings
  when = value.tenths > -500 && value.window != "open"
}

fold "totals" {
  from  = sane
  needs = ["storage"]
  key   = value.room
  start = { count = 0, sum = 0 }
  next  = { count = state.count + 1, sum = state.sum + value.tenths }
  emit  = { room = value.room, mean = state.sum / state.count / 10 }
}

map "notices" {
  from = totals
  to   = "${value.room} is ${value.mean < 18 ? "cold" : "fine"}"
}

output "screen" {
  from  = notices
  needs = ["display"]
}
