package dev.pawl.engine.state;

import dev.pawl.engine.state.RetainedLog.DeadLetterBody;
import dev.pawl.engine.state.RetainedLog.OutputBody;
import dev.pawl.protocol.WireReader;
import dev.pawl.protocol.WireWriter;
import dev.pawl.sandbox.Callback;

/**
 * The stored form of outputs and dead letters. Numbers are varints, and text and bytes follow their
 * length.
 *
 * <pre>
 * output       | module | key | generation | time | payload |
 * dead letter  | module | key | version | callback u8 | argument | time | input | reason |
 * </pre>
 */
final class RetainedBodies {
  private RetainedBodies() {}

  static void write(WireWriter writer, Record body) {
    if (body instanceof OutputBody output) {
      writer.writeString(output.module()).writeString(output.key());
      writer.writeVarint(output.generation()).writeVarint(output.timeMillis());
      writer.writeSized(output.payload());
    } else {
      DeadLetterBody letter = (DeadLetterBody) body;
      writer.writeString(letter.module()).writeString(letter.key());
      writer.writeVarint(letter.moduleVersion()).writeByte(letter.callback().ordinal());
      writer.writeVarint(letter.argument()).writeVarint(letter.timeMillis());
      writer.writeSized(letter.input()).writeString(letter.reason());
    }
  }

  static <B> B decode(Class<B> type, byte[] body) {
    WireReader in = new WireReader(body);
    return type.cast(type == OutputBody.class ? readOutput(in) : readDeadLetter(in));
  }

  private static OutputBody readOutput(WireReader in) {
    return new OutputBody(
        in.readString(), in.readString(), in.readVarint(), in.readVarint(), in.readSized());
  }

  private static DeadLetterBody readDeadLetter(WireReader in) {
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
}
