package dev.pawl.sandbox.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/** Distinguishes scripts from WebAssembly binaries. */
public final class ModuleFormat {
  private ModuleFormat() {}

  /** A script names its required export, and a WebAssembly binary starts with a zero byte. */
  public static boolean isScript(byte[] bytes) {
    return bytes.length > 0 && bytes[0] != 0 && new String(bytes, ISO_8859_1).contains("onMessage");
  }
}
