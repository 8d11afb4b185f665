case "each topic has its own count" {
  send "numbers" { values = [{ topic = "qos2/a", payload = "" }, { topic = "qos2/b", payload = "" }, { topic = "qos2/a", payload = "" }] }
  expect "report" { values = [{ topic = "qos2/a/count", payload = "1" }, { topic = "qos2/b/count", payload = "1" }, { topic = "qos2/a/count", payload = "2" }] }
}

case "a message from before an edit of the topics is not misread" {
  send "numbers" { values = [{ topic = "elsewhere", payload = "" }] }
  expect "errors" { value = "does not read" }
}
