zone = "Europe/Berlin"

input "n" { type = int }

interval "daily" { every = "24h" }

schedule "night" {
  at   = "02:30"
  late = "run"
}
schedule "weekend" {
  at   = ["09:00", "08:00"]
  days = ["sat", "sun"]
}

during "sleep" {
  start = "22:00"
  end   = "06:00"
  days  = ["mon"]
}
during "office" {
  from  = n
  start = "09:00"
  end   = "17:00"
}
during "evening" {
  start     = "sunset"
  end       = "21:00"
  latitude  = 52.52
  longitude = 13.40
}
