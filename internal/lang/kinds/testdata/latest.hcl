input "n" { type = int }
input "open" { type = bool }
input "text" { type = string }
input "maybe" { type = optional(int) }
input "readings" { type = { room = string, celsius = float } }

changed "changed" { from = n }
changed "moved" {
  from  = readings
  key   = value.room
  by    = floor(value.celsius)
  first = false
}

threshold "hot" {
  from = readings
  key  = value.room
  on   = value.celsius > 25
  off  = value.celsius < 20
  emit = "${value.room} ${state}"
}

gate "gate" {
  from = n
  by   = open
}
gate "sample" {
  from  = text
  by    = n
  start = 7
  when  = latest > 0
  emit  = "${value}${latest}"
}

variable "mode" {
  type  = enum("home", "away")
  start = "home"
  get   = open
}

combine "both" { from = { n = n, maybe = maybe } }

route "size" {
  from  = n
  ports = { huge = value > 100, big = value > 10 }
}
route "each" {
  from  = n
  all   = true
  ports = { huge = value > 100, big = value > 10 }
}

fold "peak" {
  from  = readings
  key   = value.room
  start = null
  next  = state == null ? value.celsius : max(state, value.celsius)
  when  = state != previous
}
fold "sum" {
  from  = readings
  start = 0
  next  = state + value.celsius
}
fold "recent" {
  from  = n
  start = []
  next  = slice(append(state, value), -2)
}
input "big" { type = int }
fold "product" {
  from  = big
  start = 1
  next  = state * value
}

filter "widened" {
  from = n
  when = true
  type = float
}

input "json" { type = string }
parse "parsed" {
  from         = json
  type         = float
  path         = ["a", "0"]
  skip_missing = true
}
format "as_json" { from = readings }
format "as_csv" {
  from    = readings
  as      = "csv"
  columns = ["room", "celsius"]
}
