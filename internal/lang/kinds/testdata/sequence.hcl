zone = "Europe/Berlin"

variable "soak" {
  type  = duration
  start = "10m"
}

input "go" { type = int }
input "halt" { type = bool }
input "buttons" { type = { name = string, down = bool } }

sequence "wash" {
  from   = go
  cancel = halt
  steps  = [{ emit = "fill ${value}" }, { wait = soak }, { emit = "spin" }, { wait = "1m", emit = "done" }]
}

sequence "once" {
  from    = go
  restart = false
  steps   = [for n in range(value) : { wait = "1m", emit = n }]
}

sequence "dim" {
  from  = buttons
  key   = value.name
  when  = value.down
  steps = [for n in range(3) : { emit = "${value.name}${n}", wait = "1s" }]
}

schedule "rent" {
  at    = "09:00"
  dates = [15, -1]
}

schedule "first_monday" {
  at     = "09:00"
  dates  = range(1, 8)
  days   = ["mon"]
  months = [2, 3]
}

schedule "leap" {
  at     = "09:00"
  dates  = [29]
  months = [2]
}
