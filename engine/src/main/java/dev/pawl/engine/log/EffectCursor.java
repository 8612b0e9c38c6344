package dev.pawl.engine.log;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Steps through the typed effects of a checkpoint, which follow its two deltas.
 *
 * <pre>
 * effects: | {@link Delta} of the state | delta of the timers | module name | typed effects |
 * output:  | type u8 | payload, sized |
 * trap:    | type u8 | the callback's input, sized | reason, sized | log lines, each sized |
 * send:    | type u8 | payload, sized | key, sized | stream | partition | hop count |
 * </pre>
 *
 * <p>Without a typed effect, the module's name is omitted too. A trap is the only effect.
 */
public final class EffectCursor {
  /** Ordinals are stored. */
  public enum Type {
    OUTPUT,
    /** Becomes a dead letter. It has a copy of the input, because a replica may lack inputs. */
    TRAP,
    /** Enters the stream's outbox, and raises the partition's position by 1. */
    SEND
  }

  private static final Type[] TYPES = Type.values();

  private final Slice payload = new Slice();
  private WireReader reader = new WireReader(Bytes.EMPTY);
  private final Slice moduleName = new Slice();
  private Type type = Type.OUTPUT;
  private String reason = "";
  private List<byte[]> logLines = List.of();
  private final Slice key = new Slice();
  private Route route = new Route(0, 0, 0);

  public static void writeOutput(WireWriter writer, byte[] source, int offset, int length) {
    writer.writeByte(Type.OUTPUT.ordinal()).writeSized(source, offset, length);
  }

  public static void writeTrap(WireWriter writer, Slice input, String reason) {
    input.writeTo(writer.writeByte(Type.TRAP.ordinal()));
    writer.writeString(reason);
  }

  public static void writeSend(WireWriter writer, Route route, Slice key, Slice payload) {
    payload.writeTo(writer.writeByte(Type.SEND.ordinal()));
    key.writeTo(writer);
    writer
        .writeVarint(route.streamId())
        .writeVarint(route.partition())
        .writeVarint(route.hopCount());
  }

  /** Drops the references to the last effect. */
  public void releaseEffect() {
    moduleName.clear();
    payload.clear();
    logLines = List.of();
    key.clear();
  }

  /** Continues in {@code effects}, which has read both deltas. */
  public EffectCursor open(WireReader effects) {
    reader = effects;
    if (effects.hasRemaining()) {
      moduleName.readFrom(effects);
    } else {
      moduleName.clear();
    }
    return this;
  }

  /** Moves to the next effect, and returns whether there is one. */
  public boolean advance() {
    if (!reader.hasRemaining()) {
      return false;
    }
    type = reader.readEnum(TYPES);
    payload.readFrom(reader);
    if (type == Type.TRAP) {
      reason = reader.readString();
      logLines = readLogLines(reader);
    } else if (type == Type.SEND) {
      key.readFrom(reader);
      route = new Route(reader.readCount(), reader.readCount(), reader.readCount());
    }
    return true;
  }

  public Slice getModuleName() {
    return moduleName;
  }

  public Type getType() {
    return type;
  }

  /** Returns the payload of an output or a send, or the input of a trap. */
  public Slice getPayload() {
    return payload;
  }

  public byte[] copyPayload() {
    return payload.toByteArray();
  }

  /** Returns the key to which a send goes. */
  public Slice getKey() {
    return key;
  }

  public Route getRoute() {
    return route;
  }

  public List<byte[]> getLogLines() {
    return logLines;
  }

  /** Reads to the end of {@code reader}. */
  public static List<byte[]> readLogLines(WireReader reader) {
    List<byte[]> lines = new ArrayList<>();
    while (reader.hasRemaining()) {
      lines.add(reader.readSized());
    }
    return lines;
  }

  public String getReason() {
    return reason;
  }
}
