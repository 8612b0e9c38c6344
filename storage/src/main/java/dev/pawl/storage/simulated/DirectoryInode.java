package dev.pawl.storage.simulated;

import java.util.Map;
import java.util.TreeMap;

/** A simulated directory. {@link FileTree} changes its entries. */
final class DirectoryInode implements Inode {
  final Map<String, Inode> currentEntries = new TreeMap<>();
  final Map<String, Inode> durableEntries = new TreeMap<>();

  @Override
  public DirectoryInode copyDurable() {
    DirectoryInode copy = new DirectoryInode();
    durableEntries.forEach((name, inode) -> copy.durableEntries.put(name, inode.copyDurable()));
    copy.currentEntries.putAll(copy.durableEntries);
    return copy;
  }

  @Override
  public long getSizeBytes() {
    return currentEntries.values().stream().mapToLong(Inode::getSizeBytes).sum();
  }

  @Override
  public void persistSome(PowerLoss loss) {
    durableEntries.values().forEach(inode -> inode.persistSome(loss));
  }
}
