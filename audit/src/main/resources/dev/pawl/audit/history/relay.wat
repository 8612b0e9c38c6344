;; Counts its messages, and emits each payload followed by that count and 4 bytes of configuration.
;; A report of 16 bytes, whose last 8 are a key, is also forwarded with its count to that key of the
;; stream "depots".
(module
  (import "pawl" "input_size" (func $input_size (result i32)))
  (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
  (import "pawl" "state_resize" (func $state_resize (param i32)))
  (import "pawl" "state_read" (func $state_read (param i32 i32 i32)))
  (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
  (import "pawl" "config_size" (func $config_size (result i32)))
  (import "pawl" "config_read" (func $config_read (param i32 i32 i32)))
  (import "pawl" "emit" (func $emit (param i32 i32)))
  (import "pawl" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 1)
  (global i32 (i32.const BUILD_NUMBER))
  (data (i32.const 64) "depots")

  (func (export "on_message")
    (local $size i32)
    (local.set $size (call $input_size))
    (call $input_read (i32.const 0) (i32.const 0) (local.get $size))
    (call $state_resize (i32.const 4))
    (call $state_read (local.get $size) (i32.const 0) (i32.const 4))
    (i32.store (local.get $size) (i32.add (i32.load (local.get $size)) (i32.const 1)))
    (call $state_write (i32.const 0) (local.get $size) (i32.const 4))
    (call $config_read (i32.add (local.get $size) (i32.const 4)) (i32.const 0) (call $config_size))
    (call $emit (i32.const 0) (i32.add (local.get $size) (i32.const 8)))
    (if (i32.eq (local.get $size) (i32.const 16))
      (then
        (call $send
          (i32.const 64) (i32.const 6) (i32.const 8) (i32.const 8) (i32.const 0) (i32.const 20))))))
