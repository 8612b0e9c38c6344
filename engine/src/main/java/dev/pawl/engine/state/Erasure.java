package dev.pawl.engine.state;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;

/**
 * The erasure of a key, until its outputs, dead letters and outbox messages are removed.
 *
 * @param position of its record; outbox messages with a higher sequence were sent afterwards
 * @param lastSequence of the last output or dead letter that it covers
 * @param erasedMillis the time from which its deadline counts
 */
public record Erasure(
    int tenantId, int streamId, String key, long position, long lastSequence, long erasedMillis) {
  static Erasure readFrom(WireReader in) {
    return new Erasure(
        in.readCount(),
        in.readCount(),
        in.readString(),
        in.readVarint(),
        in.readVarint(),
        in.readVarint());
  }

  void writeTo(WireWriter out) {
    out.writeVarint(tenantId).writeVarint(streamId).writeString(key);
    out.writeVarint(position).writeVarint(lastSequence).writeVarint(erasedMillis);
  }
}
