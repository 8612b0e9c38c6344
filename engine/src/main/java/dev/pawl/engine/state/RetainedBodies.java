package dev.pawl.engine.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.engine.log.Slice;
import dev.pawl.engine.state.rows.Table;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.storage.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The bodies of outputs and dead letters. Numbers are varints, and text and bytes follow their
 * length.
 *
 * <pre>
 * output       | module | key | generation | time | payload | original id, if it was restored |
 * dead letter  | module | key | version | callback u8 | argument | time | input | reason |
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
      String reason) {}

  private static final int TYPICAL_FIELD_BYTES = 64;

  private RetainedBodies() {}

  /** Takes the key and payload as they are in the log, since every replica runs this per output. */
  static byte[] encodeOutput(
      String module, Slice key, long generation, long timeMillis, Slice payload) {
    WireWriter writer = new WireWriter(TYPICAL_FIELD_BYTES + key.getLength() + payload.getLength());
    key.writeTo(writer.writeString(module));
    payload.writeTo(writer.writeVarint(generation).writeVarint(timeMillis));
    return writer.toByteArray();
  }

  static byte[] encodeDeadLetter(DeadLetterBody letter) {
    WireWriter writer = new WireWriter().writeString(letter.module()).writeString(letter.key());
    writer.writeVarint(letter.moduleVersion()).writeByte(letter.callback().ordinal());
    writer.writeVarint(letter.argument()).writeVarint(letter.timeMillis());
    return writer.writeSized(letter.input()).writeString(letter.reason()).toByteArray();
  }

  public static String decodeKey(byte[] body) {
    WireReader in = new WireReader(body);
    in.skip(in.readCount());
    return in.readString();
  }

  public static OutputBody decodeOutput(byte[] body) {
    WireReader in = new WireReader(body);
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
    byte[] fields =
        encodeOutput(
            output.module(),
            Slice.of(output.key().getBytes(UTF_8)),
            output.generation(),
            output.timeMillis(),
            Slice.of(output.payload()));
    return originalId.isEmpty()
        ? fields
        : new WireWriter().writeRaw(fields, 0, fields.length).writeString(originalId).toByteArray();
  }

  public static DeadLetterBody decodeDeadLetter(byte[] body) {
    WireReader in = new WireReader(body);
    return new DeadLetterBody(
        in.readString(),
        in.readString(),
        in.readCount(),
        in.readEnum(Callback.values()),
        (int) in.readVarint(),
        in.readVarint(),
        in.readSized(),
        in.readString());
  }

  /** Passes the bodies of {@code entries} to {@code callback}: at once if all are in memory. */
  static <B> void read(
      StoreReader store,
      List<Retained> entries,
      Function<byte[], B> decoder,
      Consumer<List<B>> callback) {
    List<byte @Nullable []> cached = new ArrayList<>();
    entries.forEach(entry -> cached.add(entry.body));
    if (!cached.contains(null)) {
      callback.accept(cached.stream().map(body -> decoder.apply(requireNonNull(body))).toList());
      return;
    }
    store.read(
        view -> {
          List<B> bodies = new ArrayList<>();
          for (Retained entry : entries) {
            byte[] body = cached.get(bodies.size());
            if (body == null) {
              body = requireNonNull(view.get(Table.RETAINED_BODIES.createKey(entry.sequence)));
            }
            bodies.add(decoder.apply(body));
          }
          return bodies;
        },
        callback);
  }
}
