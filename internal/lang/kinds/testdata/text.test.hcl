# Base64 spells these texts without the help of the parser that is being tested.
case "text is compared as it was written" {
  send "word" { value = string(base64decode("ZcyB")) }
  expect "same" { value = [true, false, true, true] }
  send "word" { value = string(base64decode("w6k=")) }
  expect "same" { value = [false, true, false, true] }
}

case "templates, keys and heredocs keep their code points" {
  send "row" { value = { "cafe\u0301" = "x", n = 1 } }
  expect "spelt" { value = ["x", string(base64decode("4oSqICIke+KEpiIgXHUwMzAxMW/MiA==")), string(base64decode("ZcyBIFx1MDMwMQogIDFhzIoK"))] }
}

case "a formula becomes text, and a number stays one" {
  send "row" { value = { "cafe\u0301" = "=1+1", n = -2.5 } }
  expect "sheet" { value = "'=1+1,-2.5" }
  expect "written" { value = "'=1+1,-2.5" }
}
