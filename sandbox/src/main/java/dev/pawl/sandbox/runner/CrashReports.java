package dev.pawl.sandbox.runner;

import static java.util.Objects.requireNonNull;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the module in whose machine code a JVM crashed. While a guest runs, {@code xmm15} holds a
 * marker and the module's id, and the JVM's fatal error log lists that register.
 */
public final class CrashReports {
  static final long MARKER = 0x7061_776C_2D69_643AL;

  private static final Pattern TAG =
      Pattern.compile("XMM\\[15]=0x" + Long.toHexString(MARKER) + " 0x([0-9a-f]{16})");

  private CrashReports() {}

  /** Returns the id of the module, or null if the thread that crashed was not running a guest. */
  public static @Nullable Long findModuleId(String errorLog) {
    Matcher tag = TAG.matcher(errorLog);
    return tag.find() ? Long.parseUnsignedLong(requireNonNull(tag.group(1)), 16) : null;
  }
}
