package dev.pawl.backup.repository;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Named, immutable byte arrays. A name has the form {@code DIRECTORY/FILE}. Thread-safe. */
public interface ObjectStore extends AutoCloseable {
  /** Opens a directory, or {@code s3://BUCKET/PREFIX}. */
  static ObjectStore open(String target) {
    return target.startsWith(S3Store.SCHEME) ? new S3Store(target) : new DirectoryStore(target);
  }

  /** Creates an object atomically and durably. */
  void writeObject(String name, byte[] content);

  /** Returns null if there is no such object. */
  byte @Nullable [] readObject(String name);

  /** Returns the names of all objects in {@code directory}, which ends with {@code /}. */
  List<String> listNames(String directory);

  /** Deletes an object durably, with all its versions, if it exists. */
  void deleteObject(String name);

  /** Like {@link #deleteObject}, but an object that cannot be deleted for good stays readable. */
  default void deleteUnlessLocked(String name) {
    deleteObject(name);
  }

  /** Deletes the versions that earlier deletions have left of matching objects. */
  default void purgeDeletedObjects(String directory, Predicate<String> isMatchingName) {}

  @Override
  default void close() {}
}
