case "changed" {
  send "n" { values = [1, 1] }
  send "n" { values = [1, 2, 1] }
  expect "changed" { values = [1, 2, 1] }
  send "readings" { values = [{ room = "a", celsius = 1.1 }, { room = "b", celsius = 5 }] }
  send "readings" { values = [{ room = "a", celsius = 1.9 }, { room = "a", celsius = 2 }] }
  expect "moved" { value = { room = "a", celsius = 2 } }
}

case "threshold" {
  send "readings" { values = [for c in [22, 26, 21] : { room = "a", celsius = c }] }
  send "readings" { values = [for c in [26, 19, 24, 18] : { room = "a", celsius = c }] }
  send "readings" { value = { room = "b", celsius = 0 } }
  expect "hot" { values = ["a true", "a false", "b false"] }
}

case "gate" {
  send "text" { value = "a" }
  send "n" { value = 1 }
  send "open" { value = true }
  send "n" { value = 2 }
  send "text" { value = "b" }
  send "open" { value = false }
  send "n" { value = 0 }
  send "text" { value = "c" }
  expect "gate" { value = 2 }
  expect "sample" { values = ["a7", "b2"] }
}

case "variable" {
  send "mode" { value = "away" }
  send "open" { value = true }
  expect "mode" { values = ["home", "away", "away"] }
}

case "combine waits for every source, and null counts" {
  send "n" { values = [1, 2] }
  send "maybe" { value = null }
  send "maybe" { value = 5 }
  expect "both" { values = [{ n = 2 }, { n = 2, maybe = 5 }] }
}

case "route" {
  send "n" { values = [1, 11, 101] }
  expect "size.huge" { value = 101 }
  expect "size.big" { value = 11 }
  expect "size.other" { value = 1 }
  expect "each.big" { values = [11, 101] }
}

case "fold infers its state" {
  send "readings" { values = [for c in [2.5, 1] : { room = "a", celsius = c }] }
  send "readings" { values = [{ room = "b", celsius = 0 }, { room = "a", celsius = 3 }] }
  expect "peak" { values = [2.5, 0, 3] }
  expect "sum" { values = [2.5, 3.5, 3.5, 6.5] }
  send "n" { values = [1, 2, 3] }
  expect "recent" { values = [[1], [1, 2], [2, 3]] }
  expect "widened" { values = [1.0, 2.0, 3.0] }
}

case "a value that fails leaves the state alone" {
  send "big" { values = [4000000000, 4000000000] }
  send "big" { value = 2 }
  expect "product" { values = [4000000000, 8000000000] }
  expect "errors" { value = "product: next: overflow" }
}

case "parse and format" {
  send "json" { values = ["{\"a\":[\"21.5\"]}", "{\"a\":[null]}", "{\"a\":[\"warm\"]}"] }
  expect "parsed" { value = 21.5 }
  expect "errors" { value = "parsed:" }
  send "readings" { value = { room = "a, \"b\"", celsius = 2 } }
  expect "as_json" { value = "{\"celsius\":2,\"room\":\"a, \\\"b\\\"\"}" }
  expect "as_csv" { value = "\"a, \"\"b\"\"\",2" }
}
