package dev.pawl.verify.rollout;

import dev.pawl.sandbox.WatCompiler;
import dev.pawl.sandbox.api.InvalidModuleException;

/**
 * A build of the guest. It counts a key's messages, and emits that count, its own number and the
 * message's id, which is the payload. It traps on a state of another layout.
 *
 * @param layout its {@code state_version}. It converts every earlier one.
 */
public record Binary(int number, int layout, boolean alwaysTraps) {
  public static final Binary FIRST = new Binary(1, 1, false);

  /** Memory has the layout and the count, which are the state, and then the number and the id. */
  @SuppressWarnings("InlineFormatString")
  private static final String TEMPLATE =
      """
      (module
        (import "pawl" "input_read" (func $input_read (param i32 i32 i32)))
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "state_read" (func $state_read (param i32 i32 i32)))
        (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
        (import "pawl" "emit" (func $emit (param i32 i32)))
        (memory (export "memory") 1)
        (global $number i32 (i32.const %d))
        (global $layout i32 (i32.const %d))
        (func (export "state_version") (result i32) (global.get $layout))
        (func (export "oldest_state_version") (result i32) (i32.const 1))
        (func $upgrade (export "on_upgrade") (param i32)
          (i32.store (i32.const 0) (global.get $layout))
          (call $state_write (i32.const 0) (i32.const 0) (i32.const 4)))
        (func (export "on_message")
          %s
          (call $state_resize (i32.const 8))
          (call $state_read (i32.const 0) (i32.const 0) (i32.const 8))
          (if (i32.eqz (i32.load (i32.const 0))) (then (call $upgrade (i32.const 0))))
          (if (i32.ne (i32.load (i32.const 0)) (global.get $layout)) (then unreachable))
          (i32.store (i32.const 4) (i32.add (i32.load (i32.const 4)) (i32.const 1)))
          (call $state_write (i32.const 0) (i32.const 0) (i32.const 8))
          (i32.store (i32.const 8) (global.get $number))
          (call $input_read (i32.const 12) (i32.const 0) (i32.const 4))
          (call $emit (i32.const 4) (i32.const 12))))
      """;

  public byte[] compile() {

    try {
      return WatCompiler.compile(
          TEMPLATE.formatted(number, layout, alwaysTraps ? "unreachable" : ""));
    } catch (InvalidModuleException e) {
      throw new IllegalStateException(this + " does not compile", e);
    }
  }
}
