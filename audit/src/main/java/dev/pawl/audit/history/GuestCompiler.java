package dev.pawl.audit.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.dylibso.chicory.wabt.Wat2Wasm;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;

/** Compiles the guests that this package has as WebAssembly text. */
public final class GuestCompiler {
  private GuestCompiler() {}

  public static byte[] compileResource(String name, Map<String, String> valuesByPlaceholder) {
    try (InputStream wat = GuestCompiler.class.getResourceAsStream(name)) {
      String text = new String(requireNonNull(wat).readAllBytes(), UTF_8);
      for (Map.Entry<String, String> entry : valuesByPlaceholder.entrySet()) {
        text = text.replace(entry.getKey(), entry.getValue());
      }
      return Wat2Wasm.parse(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
