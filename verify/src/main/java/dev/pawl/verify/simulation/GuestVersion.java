package dev.pawl.verify.simulation;

import dev.pawl.sandbox.InvalidModuleException;
import dev.pawl.sandbox.WatCompiler;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A binary of {@code guest.wat} with a configuration. Thread-safe.
 *
 * @param number the first version that has both, which the guest reports
 * @param binaryNumber the first version that has the binary
 */
record GuestVersion(int number, int binaryNumber, Upgrade upgrade, boolean resetsState) {
  private static final Map<String, byte[]> BINARIES_BY_TEXT = new ConcurrentHashMap<>();
  private static final String TEMPLATE = readResource("guest.wat");

  /** What the version's {@code on_upgrade} does. */
  enum Upgrade {
    CONVERTS,
    NOT_EXPORTED,
    TRAPS_ON_ODD_KEYS
  }

  GuestVersion(int number, Upgrade upgrade, boolean resetsState) {
    this(number, number, upgrade, resetsState);
  }

  GuestVersion withConfig(int newNumber) {
    return new GuestVersion(newNumber, binaryNumber, upgrade, false);
  }

  boolean hasConfig() {
    return number != binaryNumber;
  }

  byte[] getConfig() {
    return hasConfig() ? new byte[] {(byte) number} : new byte[0];
  }

  byte[] getWasm() {
    String text =
        TEMPLATE
            .replace("${version}", Integer.toString(binaryNumber))
            .replace(
                "${upgrade_export}",
                upgrade == Upgrade.NOT_EXPORTED ? "" : "(export \"on_upgrade\")")
            .replace("${traps_on_odd_keys}", upgrade == Upgrade.TRAPS_ON_ODD_KEYS ? "1" : "0");
    return BINARIES_BY_TEXT.computeIfAbsent(text, GuestVersion::compile);
  }

  boolean trapsOnUpgrade(String key) {
    return upgrade == Upgrade.TRAPS_ON_ODD_KEYS && key.charAt(key.length() - 1) % 2 == 1;
  }

  static byte[] compile(String text) {
    try {
      return WatCompiler.compile(text);
    } catch (InvalidModuleException e) {
      throw new IllegalStateException("a simulated guest does not compile", e);
    }
  }

  static String readResource(String name) {
    try (InputStream stream = GuestVersion.class.getResourceAsStream(name)) {
      return new String(Objects.requireNonNull(stream).readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
