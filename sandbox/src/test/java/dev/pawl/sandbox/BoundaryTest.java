package dev.pawl.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.Trap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the documented limits of a module at their value, and one past it. */
@Tag("slow")
class BoundaryTest {
  record LoadLimit(int value, IntFunction<String> createFields) {}

  static Stream<LoadLimit> listLoadLimits() {
    return Stream.of(
        new LoadLimit(128, count -> "(func (param" + " i32".repeat(count) + "))"),
        new LoadLimit(128, count -> "(func (result" + " i32".repeat(count) + ") unreachable)"),
        new LoadLimit(8_063, count -> "(func (local" + " i32".repeat(count) + "))"),
        new LoadLimit(100_000, count -> "(data (i32.const 0) \"x\")".repeat(count)),
        new LoadLimit(50_000, count -> "(func (data.drop 0))" + "(data \"x\")".repeat(count)),
        new LoadLimit(10_000, count -> "(global i32 (i32.const 0))".repeat(count)));
  }

  @ParameterizedTest
  @MethodSource("listLoadLimits")
  void refusesModuleOnlyPastItsLimit(LoadLimit limit) throws InvalidModuleException {
    Guests.load(1, limit.createFields().apply(limit.value()), "");
    byte[] past = Guests.compile(1, limit.createFields().apply(limit.value() + 1), "");

    assertThatThrownBy(() -> new WasmRuntime().load(past))
        .isInstanceOf(InvalidModuleException.class);
  }

  @Test
  void loads16MiBOfInitialMemoryAndNoMore() throws InvalidModuleException {
    Guests.load(256, "", "");

    assertThatThrownBy(() -> Guests.load(257, "", "")).isInstanceOf(InvalidModuleException.class);
  }

  @Test
  void runs1024NestedCallsAndNoMore() throws InvalidModuleException {
    assertThat(runNestedCalls(1024)).isNull();
    assertThat(runNestedCalls(1025)).hasMessageContaining("1024 nested calls");
  }

  @Test
  void keeps1KiBOfAnAbortMessage() throws InvalidModuleException {
    String fill = "(memory.fill (i32.const 0) (i32.const 88) (i32.const 2000))";

    assertThat(run("", fill + "(call $abort (i32.const 0) (i32.const 1025))"))
        .hasMessageContaining("X".repeat(1024))
        .hasMessageNotContaining("X".repeat(1025));
  }

  private static Trap runNestedCalls(int count) throws InvalidModuleException {
    return run(
        """
        (func $nest (param i32)
          (if (local.get 0) (then (call $nest (i32.sub (local.get 0) (i32.const 1))))))
        """,
        "(call $nest (i32.const %d))".formatted(count - 1));
  }

  private static Trap run(String fields, String body) throws InvalidModuleException {
    return new WasmRuntime()
        .createExecutor()
        .run(
            Guests.load(1, fields, body),
            Callback.MESSAGE,
            0,
            GuestExecutor.DEFAULT_FUEL_LIMIT,
            new RecordingHost());
  }
}
