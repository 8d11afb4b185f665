;; Misbehaves in the way that its value, one digit, says. Build it with: wat2wasm unruly.wat
(module
  (import "bodyline" "value" (func $value (param i32 i32) (result i32)))
  (import "bodyline" "emit" (func $emit (param i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 16) "true")

  (func $recurse (call $recurse))

  (func $is (param $digit i32) (result i32)
    (i32.eq (i32.load8_u (i32.const 0)) (i32.add (i32.const 48) (local.get $digit))))

  (func (export "process")
    (call $emit (i32.const 0) (call $value (i32.const 0) (i32.const 1)))
    (if (call $is (i32.const 1)) (then (loop $spin (br $spin))))
    (if (call $is (i32.const 2)) (then (if (i32.lt_s (memory.grow (i32.const 16)) (i32.const 0)) (then unreachable))))
    (if (call $is (i32.const 3)) (then (call $emit (i32.const 65535) (i32.const 2))))
    (if (call $is (i32.const 4)) (then (call $emit (i32.const 16) (i32.const 4))))
    (if (call $is (i32.const 5)) (then (call $recurse)))))
