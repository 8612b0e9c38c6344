package dev.pawl.verify.simulation.modes;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message of a {@link PipelineRun}, with the messages that its callback forwards, and how it
 * ended.
 *
 * <pre>
 * payload: | id i32 | length i32 | children | padding, which the length omits |
 * child:   | stream name u8 | key u8 | how much padding to send i32 | payload without padding |
 * </pre>
 */
final class PipelineMessage {
  final int id;
  final String stream;
  final String key;
  final @Nullable PipelineMessage parent;
  final int hopCount;
  final List<PipelineMessage> children = new ArrayList<>();

  /** The sequence of its output or dead letter in its partition, or 0 before either is seen. */
  long resultSequence;

  int paddingBytes;
  boolean hasOutput;

  /** How many messages its instance had applied after this one. */
  int appliedCount;

  PipelineMessage(int id, String stream, String key, @Nullable PipelineMessage parent) {
    this.id = id;
    this.stream = stream;
    this.key = key;
    this.parent = parent;
    hopCount = parent == null ? 0 : parent.hopCount + 1;
  }

  String getInstanceName() {
    return stream + "/" + key;
  }

  byte[] encode() {
    WireWriter writer = new WireWriter().writeInt(id).writeInt(0);
    for (PipelineMessage child : children) {
      byte[] payload = child.encode();
      writer.writeByte(child.stream.charAt(0)).writeByte(child.key.charAt(0));
      writer.writeInt(child.paddingBytes).writeRaw(payload, 0, payload.length);
    }
    Bytes.putInt(writer.getArray(), Integer.BYTES, writer.getSize());
    return writer.toByteArray();
  }

  @Override
  public String toString() {
    return "message %d to %s from %s, hop %d"
        .formatted(
            id,
            getInstanceName(),
            parent == null ? "a gateway" : parent.getInstanceName(),
            hopCount);
  }
}
