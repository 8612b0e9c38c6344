package dev.pawl.engine.runtime;

import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.sources.SequenceRows;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.wire.Bytes;

/** Computes what stands for a key in the row of its sequences. */
public final class KeyDigest {
  private final Slice digest = Slice.of(new byte[SequenceRows.DIGEST_BYTES]);
  private final StreamDirectory directory;

  public KeyDigest(StreamDirectory directory) {
    this.directory = directory;
  }

  /** Returns the last digest. The next computation overwrites it. */
  public Slice getLast() {
    return digest;
  }

  /** Returns the digest of the message's key. */
  public Slice computeDigest(MessageCursor message) {
    return computeDigest(
        message.getStreamId(), message.getArray(), message.getKeyOffset(), message.getKeyLength());
  }

  public Slice computeDigest(int streamId, byte[] array, int offset, int length) {
    Partitioner partitioner = directory.getDefinitions().getPartitioner();
    Bytes.putLong(
        digest.getArray(), 0, partitioner.computeKeyHash(streamId, array, offset, length));
    Bytes.putLong(
        digest.getArray(),
        Long.BYTES,
        partitioner.computeSecondKeyHash(streamId, array, offset, length));
    return digest;
  }
}
