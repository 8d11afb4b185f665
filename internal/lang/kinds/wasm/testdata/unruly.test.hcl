case "a guest that spins is stopped" {
  send "m" { values = [1, 1] }
  expect "hasty" { values = [] }
  expect "errors" { values = ["past its timeout of 10ms", "past its timeout of 10ms"] }
}

case "tables grow only so far" {
  send "n" { values = [7, 7, 8, 0] }
  expect "guest" { values = [7, 7, 0] }
  expect "errors" { values = ["unreachable"] }
}

case "a guest that recurses without a loop is stopped" {
  send "r" { values = [1] }
  expect "errors" { values = ["past its timeout of 10ms"] }
}
