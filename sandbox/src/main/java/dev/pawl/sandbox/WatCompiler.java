package dev.pawl.sandbox;

import com.dylibso.chicory.wabt.Wat2Wasm;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Translates the WebAssembly text format to a binary with WABT. Thread-safe. */
public final class WatCompiler {
  /** WABT puts terminal colour codes around the word "error". */
  private static final Pattern DIAGNOSTIC =
      Pattern.compile(":(\\d+):(\\d+): .*?error: \\e\\[0m(.{0,300})");

  private WatCompiler() {}

  /** Returns the binary form of {@code wat}, to be passed to {@link GuestRuntime#load}. */
  public static byte[] compile(String wat) throws InvalidModuleException {
    try {
      return Wat2Wasm.parse(wat);
    } catch (RuntimeException | StackOverflowError e) {
      String reason =
          DIAGNOSTIC
              .matcher(String.valueOf(e.getMessage()))
              .results()
              .findFirst()
              .map(WatCompiler::formatDiagnostic)
              .orElse("it is too large or too deeply nested to translate");
      throw new InvalidModuleException("invalid WebAssembly text: " + reason);
    }
  }

  private static String formatDiagnostic(MatchResult match) {
    return "line " + match.group(1) + ", column " + match.group(2) + ": " + match.group(3);
  }
}
