import = ["rooms/light.hcl", "rooms/usual.hcl"]

input "motion" {
  for_each = const.names
  type     = bool
}

variable "level" {
  for_each = { hall = 10, bath = 20 }
  start    = each.value
}

variable "linger" {
  type  = duration
  start = "5m"
}

light "lights" {
  for_each = { hall = { wait = const.usual }, bath = { wait = linger } }
  motion   = motion[each.key]
  after    = each.value.wait
  level    = 2
}

route "seen" {
  for_each = { a = { sensor = motion.hall, room = "hall", step = 1 }, b = { sensor = motion.bath, room = "bath", step = 2 } }
  from     = each.value.sensor
  ports    = { on = value && level[each.value.room] > each.value.step + 10 }
}

light "porch" {
  motion = motion.hall
  level  = level.hall
}

output "lamps" { from = lights }
output "bright" { from = seen.on }
