zone = "UTC"

input "in" { type = int }

map "scale" {
  from = in
  to   = value * 2
}

delay "later" {
  from  = in
  needs = ["timers"]
  for   = "10m"
}

schedule "alarm" {
  needs = ["timers"]
  at    = "12:30"
  late  = "run"
}

schedule "chime" {
  needs = ["timers"]
  at    = "12:30"
}

output "scaled" { from = scale }
output "delayed" { from = later }
output "alarms" { from = alarm }
output "chimes" { from = chime }
