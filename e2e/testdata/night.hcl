name = "Our house"

variable "armed" { start = true }
variable "least" { start = 10 }
input "lux" { type = int }

input "motion" {
  type  = int
  needs = ["sensor"]
}

threshold "dark" {
  from = lux
  on   = value < 20
  off  = value > 50
}

filter "strong" {
  from = motion
  when = value >= least
}

gate "at_night" {
  from  = strong
  by    = dark
  needs = ["display"]
}

gate "allowed" {
  from = at_night
  by   = armed
}

variable "run_on" {
  type  = duration
  start = "1h"
}

sequence "light" {
  from  = allowed
  steps = [{ emit = value }, { wait = "200ms", emit = 0 }]
}

delay "later" {
  from = allowed
  for  = run_on
}

map "lit" {
  from = light
  to   = value > 0
}

variable "lamp" {
  start = false
  set   = lit
}

output "level" { from = light }
output "echo" { from = later }

tile "lamp" {
  room = "hall"
  why  = true
}

tile "armed" { room = "hall" }
tile "level" { room = "hall" }
