;; The guest of ErasureProbe. It copies its payload to wherever the first byte says:
;;   S  the state, an output, and a message to the stream "q"; it also sets a distant timer
;;   F  only a message to the stream "q", whose key is the rest of the payload
;;   T  a dead letter
;;   E  an output; each forwarded payload starts with this
(module
  (import "pawl" "input_size" (func $input_size (result i32)))
  (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
  (import "pawl" "state_resize" (func $state_resize (param i32)))
  (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
  (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
  (import "pawl" "emit" (func $emit (param i32 i32)))
  (import "pawl" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 1000) "q")

  (func $forward (param $key i32) (param $key_size i32)
    (i32.store8 (i32.const 0) (i32.const 0x45))
    (call $send
      (i32.const 1000) (i32.const 1)
      (local.get $key) (local.get $key_size)
      (i32.const 0) (call $input_size)))

  (func (export "on_message")
    (local $command i32)
    (call $input_read (i32.const 0) (i32.const 0) (call $input_size))
    (local.set $command (i32.load8_u (i32.const 0)))
    (if (i32.eq (local.get $command) (i32.const 0x54)) (then (unreachable)))
    (if (i32.eq (local.get $command) (i32.const 0x46))
      (then
        (call $forward (i32.const 1) (i32.sub (call $input_size) (i32.const 1)))
        (return)))
    (call $emit (i32.const 0) (call $input_size))
    (if (i32.eq (local.get $command) (i32.const 0x53))
      (then
        (call $state_resize (call $input_size))
        (call $state_write (i32.const 0) (i32.const 0) (call $input_size))
        (call $timer_set (i32.const 1) (i64.const 0x100000000000))
        (call $forward (i32.const 1000) (i32.const 1))))))
