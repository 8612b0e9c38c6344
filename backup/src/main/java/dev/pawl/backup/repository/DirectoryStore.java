package dev.pawl.backup.repository;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Objects as files, which only their owner may read. */
final class DirectoryStore implements ObjectStore {
  private static final String TEMPORARY_SUFFIX = ".tmp";

  /** A scheme, or what is left of {@code s3://} after a typing error. */
  private static final Pattern URL_LIKE =
      Pattern.compile("(?i)://|^\\s*([a-z][a-z0-9+.-]*:|s3;?//)");

  private final Path root;

  DirectoryStore(String directory) {
    if (directory.isEmpty() || URL_LIKE.matcher(directory).find()) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT,
          "target '%s' is neither a directory nor s3://BUCKET/PREFIX; start the name of such a directory with ./"
              .formatted(directory));
    }
    root = Path.of(directory).toAbsolutePath();
  }

  @Override
  public void writeObject(String name, byte[] content) {
    Path file = root.resolve(name);
    Path directory = requireNonNull(file.getParent());
    try {
      createDirectory(directory);
      Path temporaryFile = Files.write(root.resolve(name + TEMPORARY_SUFFIX), content);
      syncFile(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      syncFile(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.getParent());
      createDirectory(parent);
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      syncFile(parent);
    }
  }

  private static void syncFile(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  @Override
  public byte @Nullable [] readObject(String name) {
    try {
      return Files.readAllBytes(root.resolve(name));
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public List<String> listNames(String directory) {
    try (Stream<Path> files = Files.list(root.resolve(directory))) {
      return files.map(file -> directory + file.getFileName()).toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void deleteObject(String name) {
    try {
      Path file = root.resolve(name);
      if (Files.deleteIfExists(file)) {
        syncFile(requireNonNull(file.getParent()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
