case "a failure is heard once, and the alert's own failure is not" {
  send "numbers" { values = [0, 5] }
  expect "told" { value = "failed inverse" }
  expect "errors" { values = ["inverse", "failures.fragile"] }
}

case "the failure of an alert for troubles is heard among the errors" {
  send "troubles" { value = { kind = "away", subject = "pi", text = "pi is not answering", cause = "", over = false, sleeper = false } }
  expect "told" { values = ["away pi", "failed absences.fragile"] }
  expect "errors" { values = ["absences.fragile", "failures.fragile"] }
}
