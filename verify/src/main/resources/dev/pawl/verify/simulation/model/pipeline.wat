;; The guest of a pipeline run. It counts its messages, emits each one's id with that count, and
;; forwards the children that the message contains. PipelineMessage describes the payload.
;; The state is that count, and the count of the messages that ran with a configuration.
(module
  (import "pawl" "input_size" (func $input_size (result i32)))
  (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
  (import "pawl" "config_size" (func $config_size (result i32)))
  (import "pawl" "state_resize" (func $state_resize (param i32)))
  (import "pawl" "state_read" (func $state_read (param i32 i32 i32)))
  (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
  (import "pawl" "emit" (func $emit (param i32 i32)))
  (import "pawl" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 1)

  ;; The count is at address 0, and the payload at address 4.
  (func (export "on_message")
    (local $child i32)
    (local $length i32)
    (call $state_resize (i32.const 8))
    (call $state_read (i32.const 0) (i32.const 0) (i32.const 8))
    (i32.store (i32.const 4) (i32.add (i32.load (i32.const 4)) (call $config_size)))
    (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.const 1)))
    (call $state_write (i32.const 0) (i32.const 0) (i32.const 8))
    (call $input_read (i32.const 4) (i32.const 0) (call $input_size))
    (call $emit (i32.const 0) (i32.const 8))
    (local.set $child (i32.const 12))
    (block $end
      (loop $next
        (br_if $end (i32.ge_u (local.get $child) (i32.add (i32.load (i32.const 8)) (i32.const 4))))
        (local.set $length (i32.load offset=10 (local.get $child)))
        (call $send
          (local.get $child) (i32.const 1)
          (i32.add (local.get $child) (i32.const 1)) (i32.const 1)
          (i32.add (local.get $child) (i32.const 6))
          (i32.add (local.get $length) (i32.load offset=2 (local.get $child))))
        (local.set $child (i32.add (local.get $child) (i32.add (local.get $length) (i32.const 6))))
        (br $next)))))
