package dev.pawl.sandbox.wasi;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.sandbox.api.GuestHost;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Turns one callback's writes to standard output and standard error into log lines, since runtimes
 * write a line in many pieces. It also keeps the end of standard error, as the reason of a trap.
 */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer comes from allocate().
final class StandardStreams {
  private static final int STANDARD_OUTPUT = 1;
  private static final int MAX_LINE_BYTES = 512;
  private static final int MAX_ERROR_TEXT_BYTES = 2048;
  private static final byte[] PANIC_PREFIX = "panic: ".getBytes(UTF_8);
  private static final byte[] FATAL_ERROR_PREFIX = "fatal error: ".getBytes(UTF_8);

  private final ByteBuffer outputLine = ByteBuffer.allocate(MAX_LINE_BYTES);
  private final ByteBuffer errorLine = ByteBuffer.allocate(MAX_LINE_BYTES);
  private final ByteBuffer errorText = ByteBuffer.allocate(MAX_ERROR_TEXT_BYTES);

  /** Once set, the text keeps its start, because a long traceback follows the message. */
  private boolean hasPanic;

  void clear() {
    outputLine.clear();
    errorLine.clear();
    errorText.clear();
    hasPanic = false;
  }

  /** A line that is too long continues in the next one. */
  void write(int descriptor, byte[] memory, int address, int length, GuestHost host) {
    ByteBuffer line = descriptor == STANDARD_OUTPUT ? outputLine : errorLine;
    for (int index = address; index < address + length; index++) {
      if (memory[index] == '\n' || !line.hasRemaining()) {
        endLine(line, descriptor != STANDARD_OUTPUT, host);
      }
      if (memory[index] != '\n') {
        line.put(memory[index]);
      }
    }
  }

  void flushLines(GuestHost host) {
    endLine(outputLine, false, host);
    endLine(errorLine, true, host);
  }

  String getErrorText() {
    return (decode(errorText) + decode(errorLine)).strip();
  }

  private void endLine(ByteBuffer line, boolean isError, GuestHost host) {
    if (line.position() == 0) {
      return;
    }
    host.log(line.array(), 0, line.position());
    if (isError) {
      keepErrorLine();
    }
    line.clear();
  }

  private void keepErrorLine() {
    if (!hasPanic) {
      hasPanic = hasErrorPrefix(PANIC_PREFIX) || hasErrorPrefix(FATAL_ERROR_PREFIX);
      if (hasPanic || errorText.remaining() <= errorLine.position()) {
        errorText.clear();
      }
    }
    if (errorText.remaining() > errorLine.position()) {
      errorText.put(errorLine.array(), 0, errorLine.position()).put((byte) '\n');
    } else {
      errorText.limit(errorText.position());
    }
  }

  private boolean hasErrorPrefix(byte[] prefix) {
    return errorLine.position() >= prefix.length
        && Arrays.equals(errorLine.array(), 0, prefix.length, prefix, 0, prefix.length);
  }

  private static String decode(ByteBuffer buffer) {
    return new String(buffer.array(), 0, buffer.position(), UTF_8);
  }
}
