name = "sums"

input "numbers" {
  type  = int
  needs = ["sensor"]
}

map "checked" {
  from = numbers
  to   = value + 0 * div(1, value)
}

fold "total" {
  from  = checked
  needs = ["storage"]
  start = 0
  next  = state + value
}

output "screen" {
  from  = total
  needs = ["display"]
}
