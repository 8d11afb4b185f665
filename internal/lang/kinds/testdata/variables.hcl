zone = "Europe/Berlin"

variable "limit" { start = 20 }
variable "owner" {
  type  = optional(string)
  start = null
}
variable "linger" {
  type  = duration
  start = "10m"
}
variable "wake" {
  type  = optional(string)
  start = null
}
variable "bedtime" { start = "22:00" }
variable "pace" {
  type  = duration
  start = "0s"
}

input "degrees" { type = int }
input "exact" { type = float }
input "rooms" { type = { room = string, busy = bool } }
input "parcels" { type = int }
input "armed" { type = bool }

filter "hot" {
  from = [degrees, exact]
  when = value > limit
}

fold "excess" {
  from  = degrees
  start = 0
  next  = state + max(value - limit, 0)
}

gate "alarm" {
  from = [degrees, exact]
  by   = armed
  when = latest && value > limit
}

notify "phone" {
  from    = hot
  url     = "http://phone.example"
  headers = { To = owner }
  message = owner != null ? "${upper(owner)}: over ${limit}" : "over ${limit}"
}

held "empty" {
  from = rooms
  key  = value.room
  when = !value.busy
  for  = linger
}

map "vacant" {
  from = empty
  to   = value.room
}

debounce "settled" {
  from = parcels
  for  = linger * 2
}

delay "late" {
  from = parcels
  for  = linger
}

rate_limit "seldom" {
  from  = parcels
  every = linger
}

watchdog "silent" {
  from = armed
  for  = linger
}

schedule "alarm_clock" { at = wake }

interval "tick" { every = pace }

during "night" {
  start = bedtime
  end   = "06:00"
}

during "by_night" {
  from  = parcels
  start = bedtime
  end   = "06:00"
}
