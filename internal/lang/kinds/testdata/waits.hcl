input "n" { type = int }

held "held" {
  from = n
  when = value > 10
  for  = "1m"
}
debounce "settled" {
  from = n
  key  = value % 2
  for  = "1m"
}
watchdog "silent" {
  from = n
  for  = "1m"
}
watchdog "missing" {
  from = n
  key  = value
  for  = "1m"
}
rate_limit "two" {
  from  = n
  count = 2
  every = "1m"
}
rate_limit "newest" {
  from   = n
  every  = "1m"
  excess = "latest"
}
delay "later" {
  from = n
  for  = "1m"
}
delay "paced" {
  from    = n
  spacing = "10s"
}
window "threes" {
  from  = n
  count = 3
  for   = "1m"
}
window "last" {
  from    = n
  count   = 3
  for     = "1m"
  sliding = true
}

script "clicks" {
  from     = n
  start    = { count = 0, until = null }
  next     = { count = state.count + 1, until = now + "1s" }
  deadline = state.until
  timeout  = { count = 0, until = null }
  send     = value == null ? [previous.count] : []
}

input "once" { type = int }
script "restless" {
  from     = once
  start    = now
  next     = now
  deadline = state
  timeout  = state
  send     = [1]
}

# A countdown is a loop.
input "count" { type = int }
map "less" {
  from = [count, again]
  to   = value - 1
}
filter "left" {
  from = less
  when = value > 0
}
delay "again" {
  from = left
  type = int
  for  = "1s"
}
