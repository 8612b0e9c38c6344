package dev.pawl.storage.simulated;

/** A simulated file or directory. It has a current state, and a durable one. */
sealed interface Inode permits FileInode, DirectoryInode {
  /** Returns an independent inode whose current state is this one's durable state. */
  Inode copyDurable();

  /** Returns the current size of this file, or of all files below this directory. */
  long getSizeBytes();

  /** Makes durable the unsynced content that a power loss spares, of this file or all below. */
  void persistSome(PowerLoss loss);
}
