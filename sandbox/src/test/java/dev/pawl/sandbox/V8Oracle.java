package dev.pawl.sandbox;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.Trap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Compares the interpreter and the native tier with V8, in a Node.js process.
 *
 * <p>Each {@code on_timer(id)} of a guest is one case, and ends with its only output or a trap.
 */
final class V8Oracle implements AutoCloseable {

  /** Every function runs, and compiling each on its first call is many times slower. */
  private static final List<String> COMMAND =
      List.of(
          "node",
          "--no-wasm-lazy-compilation",
          "--wasm-num-compilation-tasks=1",
          "src/test/resources/dev/pawl/sandbox/run-callbacks.mjs");

  /**
   * @param referenceWasm what V8 runs: {@code wasm}, or a variant that makes NaNs canonical
   * @param restoresMemory whether V8 must undo a callback's stores before the next callback
   */
  record Guest(byte[] wasm, byte[] referenceWasm, int callbackCount, boolean restoresMemory) {}

  private final Process node =
      Tools.start(new ProcessBuilder(COMMAND).redirectError(ProcessBuilder.Redirect.INHERIT));
  private final WasmRuntime runtime = new WasmRuntime();

  /** Shared, so that each guest starts on the stale memory and registers of the last. */
  private final GuestExecutor executor = runtime.createExecutor();

  private final GuestExecutor nativeExecutor =
      Tier.listAvailable().contains(Tier.NATIVE) ? Tier.NATIVE.createExecutor() : null;

  /** Fails on the first callback whose result differs, and names it with {@code describeCase}. */
  void assertSameResults(Guest guest, IntFunction<String> describeCase)
      throws IOException, InvalidModuleException {
    sendGuest(guest);
    GuestModule module = runtime.load(guest.wasm());
    ByteBuffer reply = readBytes(readBytes(Integer.BYTES).getInt());
    RecordingHost host = new RecordingHost();

    for (int id = 0; id < guest.callbackCount(); id++) {
      Trap trap = executor.run(module, Callback.TIMER, id, Long.MAX_VALUE, host);
      byte[] actual = trap == null ? host.outputs.removeLast() : null;
      byte[] expected = readOutput(reply);
      if (!Arrays.equals(actual, expected)) {
        fail(
            "%s: V8 gives %s, the sandbox %s",
            describeCase.apply(id), format(expected), format(actual));
      }
      if (nativeExecutor != null) {
        Trap nativeTrap = nativeExecutor.run(module, Callback.TIMER, id, Long.MAX_VALUE, host);
        if (!String.valueOf(nativeTrap).equals(String.valueOf(trap))
            || nativeExecutor.getFuelUsed() != executor.getFuelUsed()
            || (trap == null && !Arrays.equals(host.outputs.removeLast(), expected))) {
          fail("%s: the native tier's output, trap or fuel differs", describeCase.apply(id));
        }
      }
    }
    assertThat(reply.remaining()).as("bytes of further outputs").isZero();
  }

  private void sendGuest(Guest guest) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(3 * Integer.BYTES).order(LITTLE_ENDIAN);
    header.putInt(guest.referenceWasm().length).putInt(guest.callbackCount());
    header.putInt(guest.restoresMemory() ? 1 : 0);
    node.getOutputStream().write(header.array());
    node.getOutputStream().write(guest.referenceWasm());
    node.getOutputStream().flush();
  }

  private ByteBuffer readBytes(int size) throws IOException {
    byte[] bytes = node.getInputStream().readNBytes(size);
    assertThat(bytes.length).as("bytes before Node.js exited").isEqualTo(size);
    return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
  }

  /** Returns the next output, or null for a trap. */
  private static byte[] readOutput(ByteBuffer reply) {
    int length = reply.getInt();
    if (length < 0) {
      return null;
    }
    byte[] output = new byte[length];
    reply.get(output);
    return output;
  }

  private static String format(byte[] output) {
    return output == null
        ? "a trap"
        : HexFormat.of().formatHex(output, 0, Math.min(output.length, 64));
  }

  @Override
  public void close() {
    node.destroy();
  }
}
