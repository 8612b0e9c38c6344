package dev.pawl.engine.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.engine.log.EffectCursor;
import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.rows.DeferredErrors;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.storage.KeyRange;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The bodies of outputs and dead letters. Numbers are varints, and text and bytes follow their
 * length.
 *
 * <pre>
 * output       | module | key | generation | time | payload | original id, if it was restored |
 * dead letter  | module | key | version | callback u8 | argument | time | input | reason | log lines |
 * </pre>
 */
public final class RetainedBodies {
  /** The body of an output. */
  public record OutputBody(
      String module,
      String key,
      long generation,
      long timeMillis,
      byte[] payload,
      String originalId) {}

  /** The body of a dead letter. */
  public record DeadLetterBody(
      String module,
      String key,
      int moduleVersion,
      Callback callback,
      int argument,
      long timeMillis,
      byte[] input,
      String reason,
      List<byte[]> logLines) {}

  private RetainedBodies() {}

  /** Writes what precedes the bytes of an output's payload. */
  static WireWriter writeOutputPrefix(
      WireWriter writer,
      Slice module,
      Slice key,
      long generation,
      long timeMillis,
      int payloadBytes) {
    module.writeTo(writer);
    key.writeTo(writer);
    return writer.writeVarint(generation).writeVarint(timeMillis).writeVarint(payloadBytes);
  }

  static byte[] encodeDeadLetter(DeadLetterBody letter) {
    WireWriter writer = new WireWriter().writeString(letter.module()).writeString(letter.key());
    writer.writeVarint(letter.moduleVersion()).writeByte(letter.callback().ordinal());
    writer.writeVarint(letter.argument()).writeVarint(letter.timeMillis());
    writer.writeSized(letter.input()).writeString(letter.reason());
    letter.logLines().forEach(writer::writeSized);
    return writer.toByteArray();
  }

  public static String decodeKey(byte[] body) {
    return readKey(new WireReader(body));
  }

  static String readKey(WireReader in) {
    in.skip(in.readCount());
    return in.readString();
  }

  public static OutputBody decodeOutput(byte[] body) {
    return readOutput(new WireReader(body));
  }

  static OutputBody readOutput(WireReader in) {
    return new OutputBody(
        in.readString(),
        in.readString(),
        in.readVarint(),
        in.readVarint(),
        in.readSized(),
        in.hasRemaining() ? in.readString() : "");
  }

  /** Returns an output's body with another original id, or with none if that is empty. */
  public static byte[] replaceOriginalId(byte[] body, String originalId) {
    OutputBody output = decodeOutput(body);
    byte[] payload = output.payload();
    WireWriter writer =
        writeOutputPrefix(
                new WireWriter(),
                Slice.of(output.module().getBytes(UTF_8)),
                Slice.of(output.key().getBytes(UTF_8)),
                output.generation(),
                output.timeMillis(),
                payload.length)
            .writeRaw(payload, 0, payload.length);
    return (originalId.isEmpty() ? writer : writer.writeString(originalId)).toByteArray();
  }

  public static DeadLetterBody decodeDeadLetter(byte[] body) {
    return readDeadLetter(new WireReader(body));
  }

  static DeadLetterBody readDeadLetter(WireReader in) {
    return new DeadLetterBody(
        in.readString(),
        in.readString(),
        in.readCount(),
        in.readEnum(Callback.values()),
        (int) in.readVarint(),
        in.readVarint(),
        in.readSized(),
        in.readString(),
        EffectCursor.readLogLines(in));
  }

  /** Passes the bodies of {@code entries} to {@code callback}: at once if all are in memory. */
  static <B> void read(
      StoreReader store,
      List<Retained> entries,
      Function<WireReader, B> decoder,
      Consumer<Supplier<List<B>>> callback) {
    // Stored entries precede the recent ones.
    if (entries.isEmpty() || entries.getFirst().body != null) {
      callback.accept(() -> decodeAll(entries, List.of(), decoder));
    } else {
      store.read(
          DeferredErrors.wrapQuery(
              view -> decodeAll(entries, readStoredBodies(view, entries), decoder)),
          callback);
    }
  }

  private static <B> List<B> decodeAll(
      List<Retained> entries, List<byte[]> storedBodies, Function<WireReader, B> decoder) {
    List<B> bodies = new ArrayList<>(entries.size());
    for (Retained entry : entries) {
      Slice body = entry.body == null ? Slice.of(storedBodies.get(bodies.size())) : entry.body;
      int offset = body.getOffset();
      bodies.add(decoder.apply(new WireReader(body.getArray(), offset, offset + body.getLength())));
    }
    return bodies;
  }

  /** Reads the bodies of consecutive sequences with one scan. */
  private static List<byte[]> readStoredBodies(StoreReader.View view, List<Retained> entries) {
    List<byte[]> bodies = new ArrayList<>();
    while (bodies.size() < entries.size() && entries.get(bodies.size()).body == null) {
      long firstSequence = entries.get(bodies.size()).sequence;
      int count = 1;
      for (int index = bodies.size() + 1; index < entries.size(); index++, count++) {
        if (entries.get(index).body != null
            || entries.get(index).sequence != firstSequence + count) {
          break;
        }
      }
      byte[] firstKey = Table.RETAINED_BODIES.createKey(firstSequence);
      if (count == 1) {
        bodies.add(requireNonNull(view.get(firstKey)));
        continue;
      }
      byte[] endKey = Table.RETAINED_BODIES.createKey(firstSequence + count);
      List<KeyValue> rows = view.scan(new KeyRange(firstKey, endKey), Integer.MAX_VALUE);
      if (rows.size() != count) {
        throw new IllegalStateException(
            "the store has %d of the %d bodies from sequence %d on"
                .formatted(rows.size(), count, firstSequence));
      }
      rows.forEach(row -> bodies.add(row.value()));
    }
    return bodies;
  }
}
