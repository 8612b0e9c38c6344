package dev.pawl.storage.simulated;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The names of a simulated disk. A creation, rename or deletion is atomic, and durable once its
 * directory is synced. A power loss keeps any subset of the others in which each finds its source.
 */
final class FileTree {
  private record Name(DirectoryInode directory, String text) {
    boolean isIn(DirectoryInode other) {
      return directory.equals(other);
    }
  }

  /** A rename, or a creation if it has no source, or a deletion if it has no target. */
  private record Move(long number, Inode inode, @Nullable Name source, @Nullable Name target) {
    void applyTo(Function<DirectoryInode, Map<String, Inode>> entries) {
      if (source != null) {
        entries.apply(source.directory).remove(source.text);
      }
      if (target != null) {
        entries.apply(target.directory).put(target.text, inode);
      }
    }

    boolean hasDurableSource() {
      return source == null || inode.equals(source.directory.durableEntries.get(source.text));
    }

    boolean changes(DirectoryInode directory) {
      return (source != null && source.isIn(directory))
          || (target != null && target.isIn(directory));
    }
  }

  private final DirectoryInode root;
  private final List<Move> unsyncedMoves = new ArrayList<>();
  private long moveCount;

  FileTree(DirectoryInode root) {
    this.root = root;
  }

  DirectoryInode getRoot() {
    return root;
  }

  @Nullable Inode find(Path path) {
    Inode inode = root;
    for (String name : path.toString().split("/", -1)) {
      if (!name.isEmpty()) {
        inode = inode instanceof DirectoryInode parent ? parent.currentEntries.get(name) : null;
      }
    }
    return inode;
  }

  <T extends Inode> T get(Path path, Class<T> type) throws NoSuchFileException {
    Inode inode = find(path);
    if (!type.isInstance(inode)) {
      throw new NoSuchFileException(path.toString());
    }
    return type.cast(Objects.requireNonNull(inode));
  }

  void create(Path path, Inode inode) throws IOException {
    if (find(path) != null) {
      throw new FileAlreadyExistsException(path.toString());
    }
    move(inode, null, getName(path));
  }

  void rename(Path source, Path target) throws IOException {
    move(get(source, Inode.class), getName(source), getName(target));
  }

  void delete(Path path) throws IOException {
    Inode inode = find(path);
    if (inode instanceof DirectoryInode directory && !directory.currentEntries.isEmpty()) {
      throw new DirectoryNotEmptyException(path.toString());
    }
    if (inode != null) {
      move(inode, getName(path), null);
    }
  }

  /** Returns the count of all changes so far, which names them to {@link #finishSync}. */
  long getChangeCount() {
    return moveCount;
  }

  /** Makes durable those of the first {@code count} changes that are in {@code directory}. */
  void finishSync(DirectoryInode directory, long count) {
    while (true) {
      Move move =
          unsyncedMoves.stream()
              .filter(unsynced -> unsynced.number < count && unsynced.changes(directory))
              .findFirst()
              .orElse(null);
      if (move == null) {
        return;
      }
      unsyncedMoves.remove(move);
      // A rename between directories depends on the earlier changes of its source.
      if (move.source != null && !move.source.isIn(directory)) {
        finishSync(move.source.directory, move.number);
      }
      move.applyTo(changed -> changed.durableEntries);
    }
  }

  /** Returns what a power loss leaves. This tree must not be used afterwards. */
  FileTree cutPower(PowerLoss loss) {
    for (Move move : unsyncedMoves) {
      if (loss.keepsChange() && move.hasDurableSource()) {
        move.applyTo(directory -> directory.durableEntries);
      }
    }
    root.persistSome(loss);
    return new FileTree(root.copyDurable());
  }

  private void move(Inode inode, @Nullable Name source, @Nullable Name target) {
    Move move = new Move(moveCount++, inode, source, target);
    move.applyTo(directory -> directory.currentEntries);
    unsyncedMoves.add(move);
  }

  private Name getName(Path path) throws NoSuchFileException {
    DirectoryInode parent = get(Objects.requireNonNull(path.getParent()), DirectoryInode.class);
    return new Name(parent, String.valueOf(path.getFileName()));
  }
}
