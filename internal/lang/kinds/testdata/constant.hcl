# An earlier version of variables.hcl, whose blocks read no variable.
zone = "Europe/Berlin"

variable "limit" { start = 20 }
variable "bedtime" { start = "22:00" }
variable "linger" {
  type  = duration
  start = "10m"
}

input "degrees" { type = int }
input "rooms" { type = { room = string, busy = bool } }
input "parcels" { type = int }

fold "excess" {
  from  = degrees
  start = 0
  next  = state + max(value - 20, 0)
}

held "empty" {
  from = rooms
  key  = value.room
  when = !value.busy
  for  = "10m"
}

map "vacant" {
  from = empty
  to   = value.room
}

delay "late" {
  from = parcels
  for  = "10m"
}
