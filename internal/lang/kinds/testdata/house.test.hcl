case "a block for each room, from a group in another file" {
  send "motion.hall" { value = false }
  send "motion.bath" { value = false }
  send "level.hall" { value = 100 }
  wait { for = "2m" }
  expect "lamps" { value = "hall to 3" }
  expect "porch.lamp" { value = "porch to 150" }
  send "linger" { value = "3m" }
  wait { for = "1m" }
  expect "lamps" { value = "bath to 3" }
}

case "each member reads its own variable" {
  send "motion.hall" { value = true }
  expect "bright" { values = [] }
  send "motion.bath" { value = true }
  expect "bright" { value = true }
  send "level.hall" { value = 12 }
  send "motion.hall" { value = true }
  expect "seen.a.on" { value = true }
  expect "bright" { value = true }
}
