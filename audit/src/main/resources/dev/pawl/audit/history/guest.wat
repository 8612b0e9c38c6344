;; Every callback folds its inputs into a digest and emits them. GuestModel repeats this in Java.
;; Memory 0..287 is the state: count, digest, timer deadline, build, and a ring of 32 digests.
;; Memory 512..567 is the output: kind, build, argument, time, random value, count, digest.
(module
  (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
  (import "pawl" "state_resize" (func $state_resize (param i32)))
  (import "pawl" "state_read" (func $state_read (param i32 i32 i32)))
  (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
  (import "pawl" "emit" (func $emit (param i32 i32)))
  (import "pawl" "now_millis" (func $now_millis (result i64)))
  (import "pawl" "random_u64" (func $random_u64 (result i64)))
  (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
  (import "pawl" "timer_cancel" (func $timer_cancel (param i32)))
  (memory (export "memory") 1)
  (global $build i64 (i64.const BUILD))

  (func $fold (param $value i64)
    (i64.store (i32.const 8)
      (i64.rotl
        (i64.mul (i64.xor (i64.load (i32.const 8)) (local.get $value)) (i64.const 0x5851f42d4c957f2d))
        (i64.const 29))))

  (func $report (param $address i32) (param $value i64)
    (i64.store (local.get $address) (local.get $value))
    (call $fold (local.get $value)))

  (func $begin (param $kind i64) (param $argument i64)
    (local $slot i32)
    (call $state_resize (i32.const 288))
    (call $state_read (i32.const 0) (i32.const 0) (i32.const 288))
    (call $report (i32.const 512) (local.get $kind))
    (call $report (i32.const 520) (global.get $build))
    (call $report (i32.const 528) (local.get $argument))
    (call $report (i32.const 536) (call $now_millis))
    (call $report (i32.const 544) (call $random_u64))
    (local.set $slot (i32.shl (i32.and (i32.load (i32.const 0)) (i32.const 31)) (i32.const 3)))
    (call $fold (i64.load offset=32 (local.get $slot)))
    (i64.store offset=32 (local.get $slot) (i64.load (i32.const 8)))
    (i64.store (i32.const 0) (i64.add (i64.load (i32.const 0)) (i64.const 1)))
    (i64.store (i32.const 24) (global.get $build)))

  (func $end
    (call $state_write (i32.const 0) (i32.const 0) (i32.const 288))
    (memory.copy (i32.const 552) (i32.const 0) (i32.const 16))
    (call $emit (i32.const 512) (i32.const 56)))

  (func (export "on_message")
    (local $id i64)
    (call $input_read (i32.const 1024) (i32.const 0) (i32.const 8))
    (local.set $id (i64.load (i32.const 1024)))
    (call $begin (i64.const 0) (local.get $id))
    (if (i64.eqz (i64.rem_u (local.get $id) (i64.const 16)))
      (then
        (i64.store (i32.const 16) (i64.add (call $now_millis) (i64.rem_u (local.get $id) (i64.const 3001))))
        (call $timer_set (i32.const 1) (i64.load (i32.const 16)))))
    (if (i64.eq (i64.rem_u (local.get $id) (i64.const 16)) (i64.const 1))
      (then
        (i64.store (i32.const 16) (i64.const 0))
        (call $timer_cancel (i32.const 1))))
    (call $end)
    ;; The trap comes last, so the host has to discard a state change, a timer and an output.
    (if (i32.and
          (i64.ne (global.get $build) (i64.const 0))
          (i64.eqz (i64.rem_u (local.get $id) (i64.const 1009))))
      (then unreachable)))

  (func (export "on_timer") (param $id i32)
    (call $begin (i64.const 1) (i64.extend_i32_u (local.get $id)))
    (i64.store (i32.const 16) (i64.const 0))
    (call $end))

  (func (export "state_version") (result i32)
    (i32.add (i32.wrap_i64 (global.get $build)) (i32.const 1)))
  (func (export "oldest_state_version") (result i32) (i32.const 1))

  (func (export "on_upgrade") (param $previous_layout i32)
    (call $begin (i64.const 2) (i64.extend_i32_u (local.get $previous_layout)))
    (call $end)))
