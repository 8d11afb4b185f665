input "items" { type = { cart = string, price = int } }

fold "total" {
  from   = items
  key    = value.cart
  start  = 0
  next   = state + value.price
  when   = value.price >= 0
  emit   = "${value.cart} ${state}"
  forget = value.price == 0 || state < 0
}
output "totals" { from = total }

input "visits" { type = string }

script "visit" {
  from     = visits
  key      = value
  state    = { count = int, until = optional(time) }
  start    = { count = 0, until = null }
  next     = { count = state.count + 1, until = now + duration("1m") }
  deadline = state.until
  timeout  = state
  send     = [value == null ? -state.count : state.count]
  forget   = value == null || state.count == 3
}
output "counts" { from = visit }
