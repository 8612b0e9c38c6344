;; Every callback appends its build and its message's id to the state, and emits both.
(module
  (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
  (import "pawl" "state_size" (func $state_size (result i32)))
  (import "pawl" "state_resize" (func $state_resize (param i32)))
  (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
  (import "pawl" "emit" (func $emit (param i32 i32)))
  (memory (export "memory") 1)

  (func $append_entry
    (local $offset i32)
    (local.set $offset (call $state_size))
    (i32.store (i32.const 0) (i32.const BUILD))
    (call $state_resize (i32.add (local.get $offset) (i32.const 8)))
    (call $state_write (local.get $offset) (i32.const 0) (i32.const 8))
    (call $emit (i32.const 0) (i32.const 8)))

  (func (export "on_message")
    (call $input_read (i32.const 4) (i32.const 0) (i32.const 4))
    (call $append_entry))

  DECLARATIONS
  (func EXPORT_UPGRADE (param $previous_layout i32)
    (call $append_entry)))
