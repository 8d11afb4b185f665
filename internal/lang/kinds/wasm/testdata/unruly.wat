;; Misbehaves in the way that its value, one digit, says. Build it with: wat2wasm unruly.wat
(module
  (import "bodyline" "value" (func $value (param i32 i32) (result i32)))
  (import "bodyline" "emit" (func $emit (param i32 i32)))
  (memory (export "memory") 1)
  (table $first 5 funcref)
  (table $second 7 funcref)
  (data (i32.const 16) "true")

  (func $recurse (call $recurse))

  (func $need (param $grown i32)
    (if (i32.lt_s (local.get $grown) (i32.const 0)) (then unreachable)))

  (func $is (param $digit i32) (result i32)
    (i32.eq (i32.load8_u (i32.const 0)) (i32.add (i32.const 48) (local.get $digit))))

  (func (export "process")
    (call $emit (i32.const 0) (call $value (i32.const 0) (i32.const 1)))
    (if (call $is (i32.const 1)) (then (loop $spin (br $spin))))
    (if (call $is (i32.const 2)) (then (call $need (memory.grow (i32.const 16)))))
    (if (call $is (i32.const 3)) (then (call $emit (i32.const 65535) (i32.const 2))))
    (if (call $is (i32.const 4)) (then (call $emit (i32.const 16) (i32.const 4))))
    (if (call $is (i32.const 5)) (then (call $recurse)))
    (if (call $is (i32.const 7)) (then (call $need (table.grow $first (ref.null func) (i32.const 500000)))))
    (if (call $is (i32.const 8)) (then (call $need (table.grow $second (ref.null func) (i32.const 600000)))))))
