;; Makes 2^63 calls, without a loop or a deep stack. Build it with: wat2wasm branching.wat
(module
  (memory (export "memory") 1)
  (func (export "process") (call $branch (i32.const 62)))
  (func $branch (param $depth i32)
    (if (local.get $depth) (then
      (call $branch (i32.sub (local.get $depth) (i32.const 1)))
      (call $branch (i32.sub (local.get $depth) (i32.const 1)))))))
