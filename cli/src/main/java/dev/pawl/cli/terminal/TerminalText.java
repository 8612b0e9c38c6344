package dev.pawl.cli.terminal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.regex.Pattern;

/** Makes users' text safe to print: it cannot move the cursor, reorder a line or start another. */
public final class TerminalText {
  /** Marks a shared object in a script's state. An escape there would make the JSON invalid. */
  private static final Pattern SHARED_OBJECT_LABEL = Pattern.compile(" \\t[ \\t]{0,15}[{\\[]");

  private TerminalText() {}

  /** Replaces control and invisible formatting characters with JSON escapes. */
  public static String escape(String text) {
    if (isPrintableAscii(text)) {
      return text;
    }
    StringBuilder escaped = new StringBuilder();
    text.codePoints().forEach(codePoint -> appendEscaped(escaped, codePoint));
    return escaped.toString();
  }

  /** Shows bytes as escaped text if they are UTF-8 text, and otherwise in hexadecimal. */
  public static String formatBytes(byte[] bytes) {
    String text = new String(bytes, UTF_8);
    if (isPrintableAscii(text)) {
      return text;
    }
    boolean isText =
        text.chars()
            .noneMatch(
                unit ->
                    unit == '\uFFFD'
                        || (Character.isISOControl(unit) && "\n\r\t".indexOf(unit) < 0));
    return isText ? escapeAroundLabels(text) : "0x" + HexFormat.of().formatHex(bytes);
  }

  private static String escapeAroundLabels(String text) {
    String[] parts = SHARED_OBJECT_LABEL.splitWithDelimiters(text, -1);
    for (int index = 0; index < parts.length; index += 2) {
      parts[index] = escape(parts[index]);
    }
    return String.join("", parts);
  }

  private static boolean isPrintableAscii(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) < ' ' || text.charAt(index) > '~') {
        return false;
      }
    }
    return true;
  }

  private static void appendEscaped(StringBuilder escaped, int codePoint) {
    if (!isUnsafe(codePoint)) {
      escaped.appendCodePoint(codePoint);
    } else if (codePoint == '\n') {
      escaped.append("\\n");
    } else {
      for (char unit : Character.toChars(codePoint)) {
        escaped.append("\\u").append(HexFormat.of().toHexDigits(unit));
      }
    }
  }

  private static boolean isUnsafe(int codePoint) {
    return switch (Character.getType(codePoint)) {
      case Character.CONTROL,
          Character.FORMAT,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR ->
          true;
      default -> false;
    };
  }
}
