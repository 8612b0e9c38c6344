;; The first stage of OverdraftProbe.java. Each message forwards an empty one to a key of "overdrawn".
(module
  (import "pawl" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 0) "overdrawn${key}")

  (func (export "on_message")
    (call $send
      (i32.const 0) (i32.const 9) (i32.const 9) (i32.const ${keyLength}) (i32.const 0) (i32.const 0))))
