package dev.pawl.server;

import dev.pawl.server.JumpFilteringClock.Anchor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a clock's {@link Anchor} across restarts of the process. It is valid only for the machine's
 * boot that it names, and so needs no sync. Without a boot id, as on macOS, nothing is kept.
 *
 * <pre>
 * clock-anchor: BOOT_ID OFFSET_MILLIS SUSPENDED_MILLIS
 * </pre>
 */
final class ClockAnchorFile {
  static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

  private static final Logger LOG = LoggerFactory.getLogger(ClockAnchorFile.class);
  private static final long MAX_DRIFT_MILLIS = 500;

  private final Path file;
  private final @Nullable String bootId;
  private @Nullable Anchor storedAnchor;
  private boolean hasLoggedFailure;

  ClockAnchorFile(Path dataDirectory, Path bootIdFile) throws IOException {
    file = dataDirectory.resolve("clock-anchor");
    bootId = Files.isReadable(bootIdFile) ? Files.readString(bootIdFile).strip() : null;
  }

  /** Returns null if no process of this boot has stored one. */
  @Nullable Anchor readAnchor() {
    try {
      String[] fields = Files.readString(file).strip().split(" ", -1);
      return fields.length == 3 && fields[0].equals(bootId)
          ? new Anchor(Long.parseLong(fields[1]), Long.parseLong(fields[2]))
          : null;
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException | NumberFormatException e) {
      LOG.warn("{} is unreadable, so the time is taken as after a reboot: {}", file, e.toString());
      return null;
    }
  }

  /** Blocks to store an anchor that has changed. After a failure, the next call tries again. */
  void storeAnchor(@Nullable Anchor anchor) {
    if (bootId == null
        || anchor == null
        || (storedAnchor != null
            && Math.abs(anchor.offsetMillis() - storedAnchor.offsetMillis()) <= MAX_DRIFT_MILLIS)) {
      return;
    }
    try {
      Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
      Files.writeString(
          temporaryFile, bootId + " " + anchor.offsetMillis() + " " + anchor.suspendedMillis());
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      storedAnchor = anchor;
      hasLoggedFailure = false;
    } catch (IOException e) {
      if (!hasLoggedFailure) {
        LOG.warn("Cannot update {}: {}", file, e.toString());
      }
      hasLoggedFailure = true;
    }
  }
}
