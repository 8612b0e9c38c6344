;; The last stage of ConservationProbe.java. Each message emits one empty output.
(module
  (import "pawl" "emit" (func $emit (param i32 i32)))
  (memory (export "memory") 1)

  (func (export "on_message")
    (call $emit (i32.const 0) (i32.const 0))))
