;; The guest of MergeProbe.java, which has its model. It emits nothing and draws no random value.
;;
;; Memory: 0 input, 8 the state's first word.
(module
  (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
  (import "pawl" "state_resize" (func $state_resize (param i32)))
  (import "pawl" "state_read" (func $state_read (param i32 i32 i32)))
  (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
  (memory (export "memory") 1)

  (func (export "on_message")
    (call $state_resize (i32.const 32))
    (call $input_read (i32.const 0) (i32.const 0) (i32.const 8))
    (call $state_read (i32.const 8) (i32.const 0) (i32.const 8))
    (i64.store (i32.const 8)
      (i64.rotl
        (i64.mul
          (i64.xor (i64.load (i32.const 0)) (i64.load (i32.const 8)))
          (i64.const 0x9e3779b97f4a7c15))
        (i64.const 29)))
    (call $state_write (i32.const 0) (i32.const 8) (i32.const 8))
    (if (i64.eqz (i64.and (i64.load (i32.const 0)) (i64.const 7)))
      (then (call $state_write (i32.const 24) (i32.const 8) (i32.const 8))))))
