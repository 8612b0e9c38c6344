package dev.pawl.cli.options;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.client.WarmUp;
import dev.pawl.input.InputRow;
import dev.pawl.input.InputText;
import dev.pawl.input.RowReader;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.Limits;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Reads a module from a {@code .wasm}, {@code .wat} or {@code .js} file, and its configuration. */
public final class ModuleFiles {
  /** Text is several times larger than its binary. */
  private static final int MAX_TEXT_BYTES = 8 * Limits.MAX_MODULE_BYTES;

  private ModuleFiles() {}

  static byte[] readBinary(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, file + " is a directory, not a .wasm, .wat or .js file");
    } else if (!file.toString().toLowerCase(Locale.ROOT).endsWith(".wat")) {
      return InputText.convertUtf16ToUtf8(readBytes(file, "module", Limits.MAX_MODULE_BYTES));
    }
    String text =
        new String(InputText.convertUtf16ToUtf8(readBytes(file, "module", MAX_TEXT_BYTES)), UTF_8);
    try {
      return WatCompiler.compile(text.startsWith("\uFEFF") ? text.substring(1) : text);
    } catch (InvalidModuleException e) {
      throw new PawlException(ErrorCode.INVALID_MODULE, file + ": " + e.getMessage());
    }
  }

  /** Reads a module, and adds the messages of {@code warmUpFile}, if any. */
  public static byte[] readBinary(Path file, @Nullable Path warmUpFile, InputOptions inputOptions)
      throws IOException {
    byte[] wasm = readBinary(file);
    if (warmUpFile == null) {
      return wasm;
    }
    try (RowReader reader = inputOptions.open(warmUpFile, /* mayGrow= */ false)) {
      int messageCount = 0;
      for (InputRow row = reader.readRow(); row != null; row = reader.readRow()) {
        wasm = WarmUp.appendMessage(wasm, new String(row.key(), UTF_8), row.payload());
        if (++messageCount > WasmRuntime.MAX_WARM_UP_MESSAGE_COUNT
            || wasm.length > Limits.MAX_MODULE_BYTES) {
          throw new PawlException(
              ErrorCode.TOO_LARGE,
              "%s has more than %d messages, or takes the module over %d bytes; one message of each kind is enough"
                  .formatted(
                      warmUpFile, WasmRuntime.MAX_WARM_UP_MESSAGE_COUNT, Limits.MAX_MODULE_BYTES));
        }
      }
    }
    return wasm;
  }

  public static byte[] readConfig(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, file + " is a directory, not a configuration file");
    }
    return readBytes(file, "configuration", Limits.MAX_CONFIG_BYTES);
  }

  public static byte[] readBytes(Path file, String subject, int maxBytes) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(maxBytes + 1);
      if (bytes.length > maxBytes) {
        throw new PawlException(
            ErrorCode.TOO_LARGE,
            file + " exceeds the " + subject + " limit of " + maxBytes + " bytes");
      }
      return bytes;
    }
  }
}
