case "repeats are dropped, also across a move" {
  send "words" { values = ["rain", "rain", "sun"] }
  down { for = "1m" }
  send "words" { values = ["sun", "rain"] }
  expect "out" { values = ["rain", "sun", "rain"] }
}

case "the module's complaint reaches the error stream" {
  send "words" { value = join("", [for i in range(5000) : "x"]) }
  expect "errors" { value = "news: too long" }
}
