case "a fold emits, then forgets only that key" {
  send "items" { values = [{ cart = "a", price = 5 }, { cart = "b", price = 7 }, { cart = "a", price = 0 }] }
  send "items" { values = [{ cart = "a", price = 2 }, { cart = "b", price = 1 }] }
  expect "totals" { values = ["a 5", "b 7", "a 5", "a 2", "b 8"] }
}

case "a fold forgets where it does not emit" {
  send "items" { values = [{ cart = "a", price = 5 }, { cart = "a", price = -9 }] }
  send "items" { value = { cart = "a", price = 1 } }
  expect "totals" { values = ["a 5", "a 1"] }
}

case "a script forgets at its deadline" {
  send "visits" { values = ["a", "a"] }
  wait { for = "2m" }
  send "visits" { value = "a" }
  expect "counts" { values = [1, 2, -2, 1] }
}

case "a forgotten key has no deadline" {
  send "visits" { values = ["a", "a", "a"] }
  wait { for = "2m" }
  send "visits" { value = "a" }
  expect "counts" { values = [1, 2, 3, 1] }
}
