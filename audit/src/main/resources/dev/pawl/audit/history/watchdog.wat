;; Every message moves the timer ahead, and the timer emits an alarm.
(module
  (import "pawl" "emit" (func $emit (param i32 i32)))
  (import "pawl" "now_millis" (func $now_millis (result i64)))
  (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
  (memory (export "memory") 1)

  (func (export "on_message")
    (call $timer_set (i32.const 1) (i64.add (call $now_millis) (i64.const TIMEOUT_MILLIS))))

  (func (export "on_timer") (param $id i32)
    (call $emit (i32.const 0) (i32.const 1))))
