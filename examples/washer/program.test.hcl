case "one notice, two minutes after the power drops" {
  send "watts" { payload = jsonencode({ ENERGY = { Power = 1900 } }) }
  send "watts" { payload = jsonencode({ ENERGY = { Power = 2 } }) }
  wait { for = "1m" }
  send "watts" { payload = jsonencode({ ENERGY = { Power = "1.5" } }) }
  wait { for = "59s" }
  expect "notice" { values = [] }
  wait { for = "1s" }
  expect "notice" { payload = "The washer has finished." }

  # Someone opens the door.
  send "watts" { payload = jsonencode({ ENERGY = { Power = 8 } }) }
  send "watts" { payload = jsonencode({ ENERGY = { Power = 0 } }) }
  wait { for = "1h" }
}

case "soaking is not finishing" {
  send "watts" { payload = jsonencode({ ENERGY = { Power = 1900 } }) }
  send "watts" { payload = jsonencode({ ENERGY = { Power = 2 } }) }
  wait { for = "90s" }
  send "watts" { payload = jsonencode({ ENERGY = { Power = 300 } }) }
  wait { for = "10m" }
  expect "notice" { values = [] }
}

case "a power cut during the wait loses nothing" {
  send "watts" { payload = jsonencode({ ENERGY = { Power = 1900 } }) }
  send "watts" { payload = jsonencode({ ENERGY = { Power = 0 } }) }
  down { for = "30m" }
  expect "notice" { payload = "The washer has finished." }
}
