package dev.pawl.sandbox;

import static java.util.Objects.requireNonNull;

import com.dylibso.chicory.wabt.Wat2Wasm;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Translates the WebAssembly text format to a binary with WABT. Thread-safe. */
public final class WatCompiler {
  /** WABT puts terminal colour codes around the word "error". */
  private static final Pattern DIAGNOSTIC =
      Pattern.compile(":(\\d+):(\\d+): .*?error: \\e\\[0m(.{0,300})");

  /** WABT refuses these features itself, and names only the instruction. */
  private static final Map<String, String> FEATURES_BY_DIAGNOSTIC =
      Map.of(
          ".* initializer expression: i(32|64)\\.(add|sub|mul)", "extended constant expressions",
          "opcode not allowed: return_call.*", "tail calls",
          "opcode not allowed: (try|throw).*|tag not allowed", "exception handling",
          "opcode not allowed: .*atomic.*|memories may not be shared", "threads");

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
    String diagnostic = requireNonNull(match.group(3));
    String reason =
        FEATURES_BY_DIAGNOSTIC.entrySet().stream()
            .filter(entry -> diagnostic.matches(entry.getKey()))
            .map(entry -> "unsupported feature: " + entry.getValue())
            .findAny()
            .orElse(diagnostic);
    return "line " + match.group(1) + ", column " + match.group(2) + ": " + reason;
  }
}
