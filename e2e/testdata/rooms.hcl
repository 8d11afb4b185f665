# Each press of a room's button blinks its lamp three times.
input "presses" { type = int }

group "room" {
  param "from" {}
  param "number" {}
  emit = report

  filter "mine" {
    from = param.from
    when = value == param.number
  }

  map "three" {
    from = mine
    to   = 3
  }

  route "left" {
    from  = [three, pause]
    ports = { some = value > 0 }
  }

  map "fewer" {
    from = left.some
    to   = value - 1
  }

  delay "pause" {
    from = fewer
    type = int
    for  = "5ms"
  }

  fold "blinks" {
    from  = left.some
    needs = ["display"]
    start = 0
    next  = state + 1
  }

  filter "whole" {
    from = blinks
    when = value % 3 == 0
  }

  map "report" {
    from = whole
    to   = "room ${param.number} has blinked ${value} times"
  }
}
