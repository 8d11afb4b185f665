name = "Many rooms"

group "room" {
  emit = label

  sensor "probe" {
    every    = "500ms"
    simulate = 180 + n * 7 % 40
  }
  filter "sane" {
    from = probe
    when = value > -500
  }
  map "degrees" {
    from = sane
    to   = value / 10
  }
  fold "smooth" {
    from  = degrees
    needs = ["storage"]
    start = 20.0
    next  = state * 0.8 + value * 0.2
  }
  map "rounded" {
    from = smooth
    to   = fixed(value, 1)
  }
  filter "known" {
    from = rounded
    when = value != ""
  }
  map "label" {
    from = known
    to   = "${value} °C"
  }
  display "wall" {
    from = label
  }
}

