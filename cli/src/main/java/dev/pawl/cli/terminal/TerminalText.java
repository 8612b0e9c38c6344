package dev.pawl.cli.terminal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;

/** Makes users' text safe to print: it cannot move the cursor, reorder a line or start another. */
public final class TerminalText {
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
    return isText ? escape(text) : "0x" + HexFormat.of().formatHex(bytes);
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
