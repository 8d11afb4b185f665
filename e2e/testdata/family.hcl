name  = "Our house"
rooms = ["lounge", "hall"]

variable "lamp" { start = false }
variable "target" { start = 20 }
variable "wake" { start = "06:30" }
input "fan" { type = enum("off", "low", "high") }
input "weight" { type = float }
input "note" { type = string }
input "treat" { type = int }
input "camera" { type = bytes }
input "climate" { type = { degrees = float, pin = string } }
input "safe" { type = string }

fold "treats" {
  from  = treat
  start = 0
  next  = state + value
}

map "greeting" {
  from = note
  to   = "Note: ${value}"
}

output "ledger" { from = treat }

tile "lamp" { room = "lounge" }
tile "fan" { room = "lounge" }

tile "target" {
  room = "lounge"
  min  = 15
  max  = 25
  unit = "°C"
}

tile "warmth" {
  from   = climate
  field  = "degrees"
  room   = "lounge"
  unit   = "°C"
  digits = 1
}

tile "treat" { choices = { "One" = 1, "Two" = 2 } }
tile "treats" {}
tile "greeting" {}
tile "note" {}
tile "weight" { max = 100 }
tile "wake" { as = "time" }
tile "camera" { room = "hall" }

history "weather" { from = climate }

tile "weather" {
  room  = "lounge"
  field = "degrees"
  unit  = "°C"
}
