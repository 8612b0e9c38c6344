package dev.pawl.client.internal.message;

import dev.pawl.protocol.Failure;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.wire.WireWriter;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What the sender reads of a {@code Message}. */
public interface OutgoingMessage {
  @Nullable Failure checkLimits();

  void updateChecksum(CRC32C checksum);

  int getPartition(StreamRouting routing);

  long computeKeyHash(StreamRouting routing);

  void write(WireWriter writer);

  void writeSequenced(
      WireWriter writer, int headerOffset, long sequenceEpoch, long previousSequenceEpoch);
}
