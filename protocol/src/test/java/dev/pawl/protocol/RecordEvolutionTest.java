package dev.pawl.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import dev.pawl.protocol.Principal.Role;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.wire.MalformedDataException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records can gain components, and their encoding is that of the Protocol Buffers library. */
class RecordEvolutionTest {
  private record Older(int id, String name) {}

  private record Newer(
      int id,
      String name,
      long count,
      boolean isSet,
      Role role,
      Older nested,
      List<List<Integer>> rows,
      @Nullable Long limit) {}

  private static final Newer NEWER =
      new Newer(
          -1, "é", 1L << 40, true, Role.READ, new Older(7, ""), List.of(List.of(1), List.of()), 0L);

  @Test
  void olderReaderSkipsNewComponents() {
    assertThat(RecordCodec.decode(Older.class, RecordCodec.encode(Newer.class, NEWER)))
        .isEqualTo(new Older(-1, "é"));
  }

  @Test
  void newerReaderGivesMissingComponentsTheirDefaults() {
    assertThat(RecordCodec.decode(Newer.class, RecordCodec.encode(Older.class, new Older(3, "a"))))
        .isEqualTo(new Newer(3, "a", 0, false, Role.SEND, new Older(0, ""), List.of(), null));
  }

  @Test
  void everyKindOfComponentSurvivesRoundTrip() {
    assertThat(RecordCodec.decode(Newer.class, RecordCodec.encode(Newer.class, NEWER)))
        .isEqualTo(NEWER);
  }

  @Test
  void componentOfAnotherTypeIsRefused() {
    record Retyped(String id) {}
    assertThatThrownBy(
            () -> RecordCodec.decode(Retyped.class, RecordCodec.encode(Newer.class, NEWER)))
        .isInstanceOf(MalformedDataException.class)
        .hasMessage("field 1 has wire type 0");
  }

  /** The sizes put the message on both sides of each boundary of its length's own size. */
  @ParameterizedTest
  @ValueSource(ints = {0, 114, 115, 16_369, 16_370, 3_000_000})
  void libraryReadsWhatTheCodecWrote(int nameSize) throws IOException {
    String name = "x".repeat(nameSize);
    byte[] encoded = RecordCodec.encode(Older.class, new Older(-1, name));
    UnknownFieldSet.Builder actual = UnknownFieldSet.newBuilder();
    actual.mergeDelimitedFrom(new ByteArrayInputStream(encoded));
    assertThat(actual.build()).isEqualTo(createMessage(-1, name).build());
  }

  @Test
  void codecReadsWhatTheLibraryWrote() throws IOException {
    ByteArrayOutputStream encoded = new ByteArrayOutputStream();
    createMessage(-5, "é")
        .addField(9, Field.newBuilder().addFixed32(1).addFixed64(2).build())
        .build()
        .writeDelimitedTo(encoded);
    assertThat(RecordCodec.decode(Older.class, encoded.toByteArray()))
        .isEqualTo(new Older(-5, "é"));
  }

  private static UnknownFieldSet.Builder createMessage(int id, String name) {
    return UnknownFieldSet.newBuilder()
        .addField(1, Field.newBuilder().addVarint(id).build())
        .addField(2, Field.newBuilder().addLengthDelimited(ByteString.copyFromUtf8(name)).build());
  }
}
