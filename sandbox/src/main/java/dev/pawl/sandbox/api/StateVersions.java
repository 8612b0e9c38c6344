package dev.pawl.sandbox.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a module declares about the form of its state.
 *
 * @param current the result of the export {@code state_version}
 * @param oldest {@code on_upgrade} converts the states from this version to {@code current - 1}
 */
public record StateVersions(int current, int oldest) {
  public static final String CURRENT_EXPORT = "state_version";
  public static final String OLDEST_EXPORT = "oldest_state_version";

  private static final Pattern SCRIPT_EXPORT =
      Pattern.compile("export\\s*(const|let|var|\\{[^}]{0,1000}?)\\s*\\bstateVersion\\b");

  /**
   * Validates the values of the two exports, each of which is null if the module lacks it. Returns
   * null if the module declares nothing.
   */
  public static @Nullable StateVersions fromExports(
      @Nullable Integer current, @Nullable Integer oldest, boolean exportsUpgrade)
      throws InvalidModuleException {
    if (current == null) {
      if (exportsUpgrade || oldest != null) {
        throw new InvalidModuleException(
            ("a module that exports %s must also export state_version (in a script, stateVersion);"
                    + " to convert states, declare 1 more than every layout in 'pawl module versions'")
                .formatted(exportsUpgrade ? "on_upgrade" : OLDEST_EXPORT));
      }
      return null;
    } else if (current < 1) {
      throw new InvalidModuleException("state_version is " + current + ", but must be positive");
    } else if (oldest == null) {
      return new StateVersions(current, exportsUpgrade ? Math.max(current - 1, 1) : current);
    } else if (oldest < 1 || oldest > current) {
      throw new InvalidModuleException(
          "oldest_state_version is %d, but must be from 1 to state_version, which is %d"
              .formatted(oldest, current));
    } else if (oldest < current && !exportsUpgrade) {
      throw new InvalidModuleException(
          "oldest_state_version is %d and state_version is %d, so the module must export on_upgrade"
              .formatted(oldest, current));
    }
    return new StateVersions(current, oldest);
  }

  /** Searches a binary's text for a declaration, which earlier execution levels do not evaluate. */
  public static boolean isDeclaredIn(byte[] binary) {
    String text = new String(binary, ISO_8859_1);
    return ModuleFormat.isScript(binary)
        ? SCRIPT_EXPORT.matcher(text).find()
        : text.contains((char) CURRENT_EXPORT.length() + CURRENT_EXPORT + "\0");
  }
}
