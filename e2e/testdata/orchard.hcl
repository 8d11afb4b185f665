# The program in the archives of testdata/formats/orchard. upgrade_orchard_write_test.go fills in the words in capitals.

# State, windows, timers and a failure.
input "numbers" { type = int }

fold "thirds" {
  from  = numbers
  key   = value % 3
  start = 0
  next  = state + value
}
output "sums" { from = thirds }

window "dozen" {
  from  = numbers
  count = 13
  for   = "876000h"
}
output "dozens" { from = dozen }

window "pair" {
  from    = numbers
  key     = value % 2
  count   = 2
  sliding = true
}
output "pairs" { from = pair }

delay "later" {
  from = numbers
  for  = "876000h"
}

map "inverse" {
  from = numbers
  to   = div(1, value - 7)
}

map "parked" {
  from  = thirds
  needs = ["spare"]
  to    = value
}
output "unparked" { from = parked }

# A later deploy migrates this state.
input "guests" { type = string }

fold "visits" {
  from  = guests
  key   = value
  start = 0
  next  = state + 1
}
output "visited" { from = visits }

# Actions that wait. Orders 2 and 3 are killed until the gate opens, which leaves them in doubt. A 0 hangs, so that
# later values gather in the outbox.
input "orders" { type = int }

exec "act" {
  from    = orders
  needs   = ["tools"]
  command = ["sh", "-c", "case $1 in 0) sleep 600;; 2|3) test -e GATE || test ! -e FOLDER || kill -9 $$;; esac; printf $1", "script"]
  args    = ["${value}"]
  timeout = "10m"
  expiry  = "876000h"
  payload = int
  emit    = [request, value]
}
output "acted" { from = act }

input "chores" { type = int }

exec "stale" {
  from    = chores
  needs   = ["tools"]
  command = ["sleep", "600"]
  timeout = "10m"
  expiry  = "1s"
}

exec "redone" {
  from    = chores
  needs   = ["edited"]
  command = ["sh", "-c", "case $1 in *-0) sleep 600;; esac; printf $1", "script"]
  timeout = "10m"
  args    = ["old-${value}"]
}
output "redid" { from = redone }

# An action and a source that were running when the holders were killed.
input "jobs" { type = int }

exec "slow" {
  from    = jobs
  needs   = ["a"]
  command = ["sleep", "600"]
  timeout = "10m"
}

sensor "idle" {
  needs   = ["a"]
  command = ["sleep", "600"]
}

# An answer, payloads and notices that were saved, but whose hosts were lost before they had read them.
input "questions" { type = int }

exec "ask" {
  from    = questions
  needs   = ["shed"]
  command = ["sh", "-c", "until test -e GATE; do sleep 0.01; done; printf 42"]
  timeout = "10m"
  payload = int
  emit    = [request, value]
}
output "answers" { from = ask }

sensor "meter" {
  needs   = ["shed"]
  command = ["sh", "-c", "test -e FOLDER || exec sleep 600; until test -e GATE; do sleep 0.01; done; echo 21; exec sleep 600"]
  type    = int
}
output "metered" { from = meter }

sensor "gauge" {
  needs   = ["cellar"]
  command = ["sh", "-c", "test -e FOLDER || exec sleep 600; until test -e GATE; do sleep 0.01; done; echo 3131; exec sleep 600", "old-gauge"]
  payload = int
  emit    = value + 1000
}
output "gauged" { from = gauge }

mqtt_in "door" {
  needs  = ["cellar"]
  broker = "BROKER"
  topic  = "door"
}
output "doors" { from = door }

mqtt_in "bell" {
  needs  = ["porch"]
  broker = "BROKER"
  topic  = "bell"
}
output "bells" { from = bell }
