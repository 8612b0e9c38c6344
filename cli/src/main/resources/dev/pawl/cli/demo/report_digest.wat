;; Keeps a hash of the first 8 bytes (device time and odometer) of every report, in order.
;; The detectors tolerate a missing, repeated or late report, so their state may not show one.
(module
  (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
  (import "pawl" "state_resize" (func $state_resize (param i32)))
  (import "pawl" "state_read" (func $state_read (param i32 i32 i32)))
  (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
  (memory (export "memory") 1)
  (func (export "on_message")
    (call $state_resize (i32.const 8))
    (call $state_read (i32.const 0) (i32.const 0) (i32.const 8))
    (call $input_read (i32.const 8) (i32.const 0) (i32.const 8))
    (i64.store (i32.const 0)
      (i64.add
        (i64.mul (i64.load (i32.const 0)) (i64.const 0x100000001b3))
        (i64.load (i32.const 8))))
    (call $state_write (i32.const 0) (i32.const 0) (i32.const 8))))
