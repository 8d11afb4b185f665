name = "Our house"

type "Reading" {
  room    = string
  degrees = float
  window  = optional(enum("open", "shut"))
}

input "readings" {
  type  = Reading
  needs = ["sensor"]
}

filter "sane" {
  from = readings
  when = value.degrees > -50
}

fold "averages" {
  from  = sane
  needs = ["storage"]
  key   = value.room
  start = { count = 0, sum = 0.0 }
  next  = { count = state.count + 1, sum = state.sum + value.degrees }
  emit  = "${value.room} is ${fixed(state.sum / state.count, 1)} °C"
}

display "Climate" {
  from = averages
}

sensor "meter" {
  every    = "100ms"
  simulate = 310 + n * 37 % 90
}

map "watts" {
  from = meter
  to   = "${value} W"
}

display "Power" {
  from = watts
}

input "notes" {
  type = string
}

display "Fridge_door" {
  from = notes
}
