;; The simulator's guest. GuestModel.java is its independent model, and documents the formats.
;; GuestVersion.java fills in the parameters in braces.
;;
;; Memory: 0 output, 64 scratch word, 128 key, 1024 input, 8192 copy of the state.
(module
  (import "pawl" "input_size" (func $input_size (result i32)))
  (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
  (import "pawl" "key_read" (func $key_read (param i32 i32) (result i32)))
  (import "pawl" "state_size" (func $state_size (result i32)))
  (import "pawl" "state_resize" (func $state_resize (param i32)))
  (import "pawl" "state_read" (func $state_read (param i32 i32 i32)))
  (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
  (import "pawl" "emit" (func $emit (param i32 i32)))
  (import "pawl" "now_millis" (func $now_millis (result i64)))
  (import "pawl" "random_u64" (func $random_u64 (result i64)))
  (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
  (import "pawl" "timer_cancel" (func $timer_cancel (param i32)))
  (import "pawl" "config_size" (func $config_size (result i32)))
  (import "pawl" "config_read" (func $config_read (param i32 i32 i32)))
  (memory (export "memory") 2)
  (global $random (mut i64) (i64.const 0))
  (global $digest (mut i64) (i64.const 0))
  (global $key_length (mut i32) (i32.const 0))

  ;; The version that every output reports: the configuration, or else that of the binary.
  (func (export "_initialize")
    (i32.store (i32.const 56) (i32.const ${version}))
    (call $config_read (i32.const 56) (i32.const 0) (call $config_size)))

  (func $mix (param $hash i64) (param $word i64) (result i64)
    (i64.rotl
      (i64.mul (i64.xor (local.get $hash) (local.get $word)) (i64.const 0x9e3779b97f4a7c15))
      (i64.const 29)))

  ;; Reads whole words, so it relies on the zeroes after the range.
  (func $hash (param $hash i64) (param $address i32) (param $length i32) (result i64)
    (local $end i32)
    (local.set $end (i32.add (local.get $address) (local.get $length)))
    (local.set $hash (call $mix (local.get $hash) (i64.extend_i32_u (local.get $length))))
    (block $done
      (loop $next
        (br_if $done (i32.ge_u (local.get $address) (local.get $end)))
        (local.set $hash (call $mix (local.get $hash) (i64.load (local.get $address))))
        (local.set $address (i32.add (local.get $address) (i32.const 8)))
        (br $next)))
    (local.get $hash))

  (func $write_digest (param $offset i32)
    (i64.store (i32.const 64) (global.get $digest))
    (call $state_write (local.get $offset) (i32.const 64) (i32.const 8)))

  (func $emit_copy (param $ordinal i32)
    (i32.store (i32.const 60) (local.get $ordinal))
    (call $emit (i32.const 0) (i32.const 64)))

  ;; What every callback does: fold its inputs into the digest, store it, and report it.
  (func $step (param $callback i32) (param $argument i32)
    (global.set $random (call $random_u64))
    (global.set $key_length (call $key_read (i32.const 128) (i32.const 512)))
    (call $state_read (i32.const 8192) (i32.const 0) (call $state_size))
    (i64.store (i32.const 0) (i64.const 0x7a3c91e5d2b8406f))
    (i64.store (i32.const 8) (global.get $random))
    (i64.store (i32.const 16) (call $hash (i64.const 0) (i32.const 8192) (call $state_size)))
    (i64.store (i32.const 24) (call $now_millis))
    (i64.store (i32.const 32) (i64.load (i32.const 1032)))
    (i32.store (i32.const 48) (local.get $callback))
    (i32.store (i32.const 52) (local.get $argument))
    (global.set $digest
      (call $hash
        (call $hash
          (call $hash (i64.const 0) (i32.const 0) (i32.const 64))
          (i32.const 128) (global.get $key_length))
        (i32.const 1024)
        (select (i32.const 0) (call $input_size) (local.get $callback))))
    (i64.store (i32.const 40) (global.get $digest))
    (if (i32.eqz (call $state_size)) (then (call $state_resize (i32.const 16))))
    (call $write_digest (i32.const 0))
    (call $write_digest
      (i32.add
        (i32.const 8)
        (i32.rem_u
          (i32.wrap_i64 (global.get $digest))
          (i32.sub (call $state_size) (i32.const 15)))))
    (call $emit_copy (i32.const 0)))

  (func $set_timer (param $id i32) (param $delay_millis i32)
    (call $timer_set
      (local.get $id)
      (i64.add (call $now_millis) (i64.extend_i32_s (local.get $delay_millis)))))

  (func $expire
    (call $state_resize (i32.const 0))
    (call $timer_cancel (i32.const 0))
    (call $timer_cancel (i32.const 1))
    (call $timer_cancel (i32.const 2))
    (call $timer_cancel (i32.const 3)))

  ;; Leaves more effects for the host to discard.
  (func $trap
    (call $set_timer (i32.const 0) (i32.const 1))
    (call $state_resize (i32.const 100))
    (unreachable))

  ;; Stores 80 words of one sequence, from one of eight starts, so that bytes of the state move.
  (func $store_window
    (local $index i32)
    (loop $next
      (i64.store offset=8192
        (i32.shl (local.get $index) (i32.const 3))
        (call $mix
          (i64.add (i64.extend_i32_u (local.get $index)) (i64.and (global.get $digest) (i64.const 7)))
          (i64.const -1)))
      (local.set $index (i32.add (local.get $index) (i32.const 1)))
      (br_if $next (i32.lt_u (local.get $index) (i32.const 80)))))

  (func $is_random_odd (result i32)
    (i32.and (i32.wrap_i64 (global.get $random)) (i32.const 1)))

  (func (export "on_message")
    (local $action i32)
    (local $argument i32)
    (call $input_read (i32.const 1024) (i32.const 0) (call $input_size))
    (local.set $action (i32.load (i32.const 1040)))
    (local.set $argument (i32.load (i32.const 1044)))
    (br_if 0 (i32.eqz (local.get $action)))
    (call $step (i32.const 0) (i32.const 0))
    (block $spin (block $trap_sometimes (block $trap (block $expire (block $cancel_timer
    (block $set_timer (block $emit_three (block $fill (block $truncate (block $resize (block $update
      (br_table $update $update $resize $truncate $fill $emit_three $set_timer $cancel_timer
        $expire $trap $trap_sometimes $spin (local.get $action)))
      (return))
      (return (call $state_resize (local.get $argument))))
      (call $state_resize (i32.const 8))
      (return (call $state_resize (local.get $argument))))
      (memory.fill (i32.const 8192) (i32.wrap_i64 (global.get $digest)) (call $state_size))
      (call $store_window)
      (return
        (call $state_write
          (i32.const 8) (i32.const 8192) (i32.sub (call $state_size) (i32.const 8)))))
      (call $emit_copy (i32.const 1))
      (return (call $emit_copy (i32.const 2))))
      (return (call $set_timer (local.get $argument) (i32.load (i32.const 1048)))))
      (return (call $timer_cancel (local.get $argument))))
      (return (call $expire)))
      (return (call $trap)))
      (if (call $is_random_odd) (then (call $trap)))
      (return))
    (loop $forever
      (memory.fill (i32.const 8192) (i32.const 0) (i32.const 32768))
      (br $forever)))

  (func (export "on_timer") (param $id i32)
    (call $step (i32.const 1) (local.get $id))
    (if (i32.and (i32.eq (local.get $id) (i32.const 1)) (call $is_random_odd))
      (then (call $set_timer (i32.const 1) (i32.const 50))))
    (if (i32.eq (local.get $id) (i32.const 2)) (then (call $expire)))
    (if (i32.eq (local.get $id) (i32.const 3)) (then (call $trap))))

  ${declarations}
  (func ${upgrade_export} (param $previous_layout i32)
    (call $step (i32.const 2) (local.get $previous_layout))
    (if (i32.and
          (i32.const ${traps_on_odd_keys})
          (i32.load8_u offset=127 (global.get $key_length)))
      (then (call $trap)))))
