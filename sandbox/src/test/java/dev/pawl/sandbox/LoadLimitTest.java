package dev.pawl.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.LoadLimitException;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class LoadLimitTest {
  private static final int INSTRUCTION_COUNT = 200_000;

  private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
  private final WasmRuntime runtime = new WasmRuntime();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void loadStopsBeforeItsResultExceedsTheLimit(boolean hasTable) throws Exception {
    byte[] wasm =
        Guests.compile(
            1,
            "(func (param i32) (result i32) local.get 0 %s)"
                    .formatted("i32.clz ".repeat(INSTRUCTION_COUNT))
                + (hasTable ? "(table 300000 funcref)" : ""),
            "");
    long loadedBytes = runtime.load(wasm).getLoadedBytes();
    byte[] config = new byte[0];

    assertThat(loadedBytes).isGreaterThan((long) Long.BYTES * INSTRUCTION_COUNT);
    assertThat(runtime.load(wasm, ExecutionLevel.CURRENT, config, loadedBytes).getLoadedBytes())
        .isEqualTo(loadedBytes);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    assertThatThrownBy(() -> runtime.load(wasm, ExecutionLevel.CURRENT, config, 10_000))
        .isInstanceOf(LoadLimitException.class);
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(loadedBytes);
  }
}
