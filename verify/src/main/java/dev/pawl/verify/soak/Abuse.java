package dev.pawl.verify.soak;

import dev.pawl.protocol.values.Limits;

/**
 * A way to use much of a node within the default quotas, and the guest code that it needs. Every
 * count or size that a tenant controls belongs here, so that {@link HeapCheck} covers it.
 */
enum Abuse {
  LARGE_STATES(
      "(call $state_resize (i32.const 65536)) (call $fill) (call $state_write (i32.const 0) (i32.const 0) (i32.const 65536))"),
  TIMERS(repeat(64, "(call $timer_set (local.get $i) (i64.const 9000000000000))")),
  EMPTY_OUTPUTS(repeat(256, "(call $emit (i32.const 0) (i32.const 0))")),
  LARGE_OUTPUTS("(call $emit (i32.const 0) (i32.const " + Limits.MAX_PAYLOAD_BYTES + "))"),
  /** Leaders and followers keep recent small outputs in blocks. */
  OUTPUT_BLOCKS(repeat(16, "(call $emit (i32.const 0) (i32.const 200))")),
  /** Each of the stream's 16 modules emits as much as a callback may. */
  MANY_MODULES(LARGE_OUTPUTS.onMessage.repeat(2)),
  LOG_LINES(repeat(32, "(call $log (i32.const 0) (i32.const 512))")),
  TRAPS("unreachable"),
  ENDLESS_LOOPS("(loop $again (br $again))"),
  LARGE_MESSAGES(""),
  /** Its binaries, like the configurations below, are the blobs that a tenant can create. */
  LARGE_MODULES(""),
  /** Each version runs often enough to be compiled, and has much code for that. */
  NATIVE_CODE("(i32.store (i32.const 0) (i32.load (i32.const 4)))".repeat(5_000)),
  GROWING_UPGRADES("(call $state_resize (i32.const 1))"),
  EVICTIONS("(call $state_resize (i32.const 1))"),
  CONSUMERS("(call $emit (i32.const 0) (i32.const 65536))"),
  OPEN_CALLS(""),
  STALLED_FRAMES(""),
  LARGE_MEMORIES("(drop (memory.grow (i32.const 239))) (loop $again (br $again))"),
  LARGE_CONFIGURATIONS(""),
  /** Each stream's module has a configuration of its own, which stays loaded. */
  MANY_CONFIGURATIONS(""),
  FORWARDS(
      repeat(
          8,
          "(i32.store (i32.const 64) (i32.wrap_i64 (call $random))) (call $send (i32.const 0) (i32.const 8) (i32.const 64) (i32.const 4) (i32.const 0) (i32.const 4096))")),
  /** Each has a slice, and a source's mark, in every partition. */
  STREAMS("(call $state_resize (i32.const 1))"),
  SOURCES(""),
  SEQUENCES(""),
  TOKENS(""),
  REPLAYS("(call $state_resize (i32.const 1))"),
  IDLE_CONNECTIONS(""),
  IDLE_HTTP_CONNECTIONS(""),
  STALLED_HTTP_BODIES(""),
  UNREAD_HTTP_RESPONSES(LARGE_STATES.onMessage),
  IDLE_EVENT_STREAMS(""),
  UNREAD_EVENT_STREAMS(CONSUMERS.onMessage);

  private final String onMessage;

  Abuse(String onMessage) {
    this.onMessage = onMessage;
  }

  /** Returns a module that differs for each {@code version}. */
  String createWat(int version) {
    String declarations =
        switch (this) {
          case LARGE_MODULES ->
              "(table 3000000 funcref) (data (i32.const 0) \"" + "x".repeat(1 << 20) + "\")";
          case GROWING_UPGRADES ->
              """
              (func (export "state_version") (result i32) (i32.const %d))
              (func (export "oldest_state_version") (result i32) (i32.const 1))
              (func (export "on_upgrade") (param i32)
                (call $state_resize (i32.const 65536))
                (call $emit (i32.const 0) (i32.const 65536)))
              """
                  .formatted(version + 1);
          case FORWARDS -> "(data (i32.const 0) \"FORWARDS\")";
          default -> "";
        };
    return """
        (module
          (import "pawl" "state_resize" (func $state_resize (param i32)))
          (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
          (import "pawl" "timer_set" (func $timer_set (param i32 i64)))
          (import "pawl" "emit" (func $emit (param i32 i32)))
          (import "pawl" "log" (func $log (param i32 i32)))
          (import "pawl" "random_u64" (func $random (result i64)))
          (import "pawl" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
          (memory (export "memory") 17)
          %s
          (func $fill (memory.fill (i32.const 0) (i32.const %d) (i32.const 65536)))
          (func (export "on_timer") (param i32))
          (func (export "on_message") (local $i i32) %s))
        """
        .formatted(declarations, version + 1, onMessage);
  }

  private static String repeat(int count, String instruction) {
    return "(loop $next %s (br_if $next (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 1))) (i32.const %d))))"
        .formatted(instruction, count);
  }
}
