package dev.pawl.verify.simulation.model;

import dev.pawl.sandbox.WatCompiler;
import dev.pawl.sandbox.api.InvalidModuleException;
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
 * @param layout its {@code state_version} or, without an {@code on_upgrade}, the one it inherits
 */
public record GuestVersion(
    int number,
    int binaryNumber,
    Upgrade upgrade,
    int layout,
    int oldestLayout,
    boolean resetsState) {
  /** The binary of a module that is never replaced. */
  public static final GuestVersion FIRST = new GuestVersion(1, 1, Upgrade.CONVERTS, 1, 1, false);

  private static final Map<String, byte[]> BINARIES_BY_TEXT = new ConcurrentHashMap<>();
  private static final String TEMPLATE = readResource("guest.wat");

  /** What the version's {@code on_upgrade} does. */
  public enum Upgrade {
    CONVERTS,
    NOT_EXPORTED,
    TRAPS_ON_ODD_KEYS
  }

  public GuestVersion withConfig(int newNumber) {
    return new GuestVersion(newNumber, binaryNumber, upgrade, layout, oldestLayout, false);
  }

  boolean declaresLayout() {
    return upgrade != Upgrade.NOT_EXPORTED;
  }

  public boolean acceptsLayout(int stateLayout) {
    return oldestLayout <= stateLayout && stateLayout <= layout;
  }

  public boolean hasConfig() {
    return number != binaryNumber;
  }

  public byte[] getConfig() {
    return hasConfig() ? new byte[] {(byte) number} : new byte[0];
  }

  public byte[] getWasm() {
    String text =
        TEMPLATE
            .replace("${version}", Integer.toString(binaryNumber))
            .replace("${declarations}", declaresLayout() ? formatDeclarations() : "")
            .replace("${upgrade_export}", declaresLayout() ? "(export \"on_upgrade\")" : "")
            .replace("${traps_on_odd_keys}", upgrade == Upgrade.TRAPS_ON_ODD_KEYS ? "1" : "0");
    return BINARIES_BY_TEXT.computeIfAbsent(text, GuestVersion::compile);
  }

  private String formatDeclarations() {
    return """
        (func (export "state_version") (result i32) (i32.const %d))
        (func (export "oldest_state_version") (result i32) (i32.const %d))
        """
        .formatted(layout, oldestLayout);
  }

  boolean trapsOnUpgrade(String key) {
    return upgrade == Upgrade.TRAPS_ON_ODD_KEYS && key.charAt(key.length() - 1) % 2 == 1;
  }

  public static byte[] compile(String text) {
    try {
      return WatCompiler.compile(text);
    } catch (InvalidModuleException e) {
      throw new IllegalStateException("a simulated guest does not compile", e);
    }
  }

  public static String readResource(String name) {
    try (InputStream stream = GuestVersion.class.getResourceAsStream(name)) {
      return new String(Objects.requireNonNull(stream).readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
