;; Emits a value only if it differs from the one before. Build it with: wat2wasm news.wat
(module
  (import "bodyline" "value" (func $value (param i32 i32) (result i32)))
  (import "bodyline" "load" (func $load (param i32 i32) (result i32)))
  (import "bodyline" "store" (func $store (param i32 i32)))
  (import "bodyline" "emit" (func $emit (param i32 i32)))
  (import "bodyline" "fail" (func $fail (param i32 i32)))

  ;; The value is at 0, the saved one at 4096, and the complaint at 8192.
  (memory (export "memory") 1)
  (data (i32.const 8192) "too long")

  (func (export "process") (local $length i32) (local $i i32)
    (local.set $length (call $value (i32.const 0) (i32.const 4096)))
    (if (i32.gt_u (local.get $length) (i32.const 4096))
      (then (return (call $fail (i32.const 8192) (i32.const 8)))))

    (block $differs
      (br_if $differs (i32.ne (local.get $length) (call $load (i32.const 4096) (i32.const 4096))))
      (loop $next
        (if (i32.eq (local.get $i) (local.get $length)) (then (return)))
        (br_if $differs (i32.ne (i32.load8_u (local.get $i)) (i32.load8_u offset=4096 (local.get $i))))
        (local.set $i (i32.add (local.get $i) (i32.const 1)))
        (br $next)))

    (call $store (i32.const 0) (local.get $length))
    (call $emit (i32.const 0) (local.get $length))))
