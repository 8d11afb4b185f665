input "n" { type = int }

wasm "guest" {
  from       = n
  module     = "unruly.wasm"
  type       = int
  timeout    = "2s"
  memory_mib = 1
}

input "m" { type = int }

wasm "hasty" {
  from    = m
  module  = "unruly.wasm"
  type    = int
  timeout = "10ms"
}

input "r" { type = int }

wasm "recursive" {
  from    = r
  module  = "branching.wasm"
  type    = int
  timeout = "10ms"
}
