package dev.pawl.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class LoadedBytesTest {
  @Test
  void aSparseImageIsChargedForTheIndexOfItsRuns() throws InvalidModuleException {
    String wat =
        """
        (module
          (memory (export "memory") 256)
          (func (export "on_message"))
          (func (export "_initialize") (local $address i32)
            (loop $next
              (i32.store8 (local.get $address) (i32.const 1))
              (local.set $address (i32.add (local.get $address) (i32.const 512)))
              (br_if $next (i32.lt_u (local.get $address) (i32.const 0x1000000))))))
        """;
    int runCount = (16 << 20) / 512;

    GuestModule module =
        new WasmRuntime().load(WatCompiler.compile(wat), ExecutionLevel.CURRENT, new byte[0]);

    assertThat(module.getLoadedBytes()).isBetween(9L * runCount, 10L * runCount);
    // The catalog stores this figure, so it must not change.
    assertThat(module.getImageBytes()).isEqualTo(runCount);
  }

  @Test
  void functionNamesAreChargedAndDoNotKeepTheBinary() throws InvalidModuleException {
    byte[] plain =
        WatCompiler.compile(
            "(module (memory (export \"memory\") 1) (func (export \"on_message\")))");
    int nameBytes = 100;
    // A custom section "name", whose subsection 1 names function 0.
    byte[] head = {
      0,
      (byte) (nameBytes + 10),
      4,
      'n',
      'a',
      'm',
      'e',
      1,
      (byte) (nameBytes + 3),
      1,
      0,
      (byte) nameBytes
    };
    byte[] named =
        ByteBuffer.allocate(plain.length + head.length + nameBytes).put(plain).put(head).array();
    WasmRuntime runtime = new WasmRuntime();

    GuestModule module = runtime.load(named);
    WeakReference<byte[]> binary = new WeakReference<>(named);
    named = plain;
    System.gc();

    assertThat(binary.get()).isNull();
    assertThat(module.getLoadedBytes())
        .isGreaterThan(runtime.load(named).getLoadedBytes() + nameBytes);
  }
}
