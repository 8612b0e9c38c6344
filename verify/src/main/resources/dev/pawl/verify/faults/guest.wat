;; Folds each message, with its time and a random value, into an order-sensitive digest.
;; Memory holds six i64: time, random value, input, and the state (last input, count, digest).
;; Every callback emits all six. GuestState.java is the model.
(module
  (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
  (import "pawl" "state_resize" (func $state_resize (param i32)))
  (import "pawl" "state_read" (func $state_read (param i32 i32 i32)))
  (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
  (import "pawl" "emit" (func $emit (param i32 i32)))
  (import "pawl" "now_millis" (func $now_millis (result i64)))
  (import "pawl" "random_u64" (func $random_u64 (result i64)))
  (memory (export "memory") 1)

  (func $fold (param $address i32)
    (i64.store (i32.const 40)
      (i64.rotl
        (i64.mul
          (i64.xor (i64.load (i32.const 40)) (i64.load (local.get $address)))
          (i64.const 0x2545F4914F6CDD1D))
        (i64.const 29))))

  (func (export "on_message")
    (i64.store (i32.const 0) (call $now_millis))
    (i64.store (i32.const 8) (call $random_u64))
    (call $input_read (i32.const 16) (i32.const 0) (i32.const 8))
    (call $state_resize (i32.const 24))
    (call $state_read (i32.const 24) (i32.const 0) (i32.const 24))
    (i64.store (i32.const 24) (i64.load (i32.const 16)))
    (i64.store (i32.const 32) (i64.add (i64.load (i32.const 32)) (i64.const 1)))
    (call $fold (i32.const 0))
    (call $fold (i32.const 8))
    (call $fold (i32.const 16))
    (call $state_write (i32.const 0) (i32.const 24) (i32.const 24))
    (call $emit (i32.const 0) (i32.const 48))))
