package dev.pawl.control.blob;

import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.Sha256;
import dev.pawl.storage.blob.BlobWriter;
import java.security.MessageDigest;
import java.util.function.Consumer;

/** Collects a binary or a configuration in the heap. */
final class MemoryWriter implements BlobWriter {
  private final String sha256;
  private final MessageDigest digest = Sha256.createDigest();
  private byte[] bytes = Bytes.EMPTY;
  private int writtenBytes;

  MemoryWriter(String sha256) {
    this.sha256 = sha256;
  }

  /** Starts again. A size that no request could have carried ends as a mismatch. */
  MemoryWriter reset(long sizeBytes) {
    bytes = sizeBytes > Limits.MAX_CLIENT_FRAME_BYTES ? Bytes.EMPTY : new byte[(int) sizeBytes];
    writtenBytes = 0;
    digest.reset();
    return this;
  }

  byte[] getBytes() {
    return bytes;
  }

  @Override
  public void append(byte[] chunk, Consumer<Result> onWritten) {
    if (chunk.length > bytes.length - writtenBytes) {
      onWritten.accept(Result.MISMATCH);
      return;
    }
    System.arraycopy(chunk, 0, bytes, writtenBytes, chunk.length);
    writtenBytes += chunk.length;
    digest.update(chunk);
    if (writtenBytes < bytes.length && chunk.length > 0) {
      onWritten.accept(Result.INCOMPLETE);
    } else {
      onWritten.accept(Sha256.finishHex(digest).equals(sha256) ? Result.COMPLETE : Result.MISMATCH);
    }
  }

  @Override
  public void abort() {
    bytes = Bytes.EMPTY;
  }
}
