# Runs a WebAssembly module that travels with the program.
name = "wasm"

input "words" {
  type = string
}

wasm "news" {
  from   = words
  module = "news.wasm"
  type   = string
  state  = string
}

output "out" {
  from = news
}
