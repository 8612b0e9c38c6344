package dev.pawl.server.config;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.slf4j.LoggerFactory;

/** Generates random identifiers and secrets, and writes the files that contain them. */
final class Secrets {
  private static final SecureRandom RANDOM = new SecureRandom();

  private Secrets() {}

  static String generateHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /** Replaces {@code file} atomically. The content is never readable by other users. */
  static void writeFile(Path file, String content) throws IOException {
    Files.move(writeTemporaryFile(file, content), file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Replaces an existing {@code file} atomically, and keeps its owner, group and permissions. */
  static void updateFile(Path file, String content) throws IOException {
    PosixFileAttributes attributes = Files.readAttributes(file, PosixFileAttributes.class);
    Path temporaryFile = writeTemporaryFile(file, content);
    PosixFileAttributeView view =
        requireNonNull(
            Files.getFileAttributeView(
                temporaryFile, PosixFileAttributeView.class, LinkOption.NOFOLLOW_LINKS));
    try {
      // The group is set first, so that its permissions never apply to another group.
      view.setGroup(attributes.group());
      view.setPermissions(attributes.permissions());
      view.setOwner(attributes.owner());
    } catch (FileSystemException e) {
      LoggerFactory.getLogger(Secrets.class)
          .warn(
              "Cannot keep owner {}:{} and permissions {} of {}: {}",
              attributes.owner(),
              attributes.group(),
              PosixFilePermissions.toString(attributes.permissions()),
              file,
              e.getReason());
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static Path writeTemporaryFile(Path file, String content) throws IOException {
    Path temporaryFile =
        Files.createTempFile(
            requireNonNull(file.toAbsolutePath().getParent()),
            null,
            null,
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    return temporaryFile;
  }
}
