;; The guest of RefusalProbe.java and OverdraftProbe.java. A message starts a timer, which repeats.
;; state: | firings i64 | messages i64 | firings before the last message i64 |
(module
  (import "pawl" "state_resize" (func $state_resize (param i32)))
  (import "pawl" "state_read" (func $state_read (param i32 i32 i32)))
  (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
  (import "pawl" "now_millis" (func $now_millis (result i64)))
  (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
  (memory (export "memory") 1)

  (func $set_timer
    (call $timer_set (i32.const 1) (i64.add (call $now_millis) (i64.const 200))))

  (func (export "on_message")
    (call $state_resize (i32.const 24))
    (call $state_read (i32.const 0) (i32.const 0) (i32.const 24))
    (i64.store (i32.const 8) (i64.add (i64.load (i32.const 8)) (i64.const 1)))
    (i64.store (i32.const 16) (i64.load (i32.const 0)))
    (call $state_write (i32.const 0) (i32.const 0) (i32.const 24))
    (call $set_timer))

  (func (export "on_timer") (param i32)
    (call $state_read (i32.const 0) (i32.const 0) (i32.const 8))
    (i64.store (i32.const 0) (i64.add (i64.load (i32.const 0)) (i64.const 1)))
    (call $state_write (i32.const 0) (i32.const 0) (i32.const 8))
    (call $set_timer)))
