package dev.pawl.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.frames.SendResults;
import dev.pawl.protocol.frames.SendResults.Outcome;
import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Any frame body is refused as malformed, or decodes to something that is consistent.
 *
 * <p>With {@code JAZZER_FUZZ=1} Jazzer explores from the seeds; otherwise it only replays them.
 */
@Tag("slow")
class FramesFuzzTest {
  /** Bytes on both sides of a body, which a reader must not reach. */
  private static final int PADDING_BYTES = 64;

  private record Run(int firstOrdinal, int count, Outcome outcome, Failure rejection) {}

  private record TypeName(String name) {}

  static List<byte[]> createCallSeeds() {
    List<byte[]> seeds = new ArrayList<>();
    for (Request<?> request :
        List.<Request<?>>of(
            new NodeRequest.Hello(1, "token", null),
            new CatalogRequest.SetQuotas("tenant", Quotas.DEFAULT.toLimits()),
            new CatalogRequest.DeployModule("t", "s", "m", new byte[] {0, -1}, true),
            new PartitionRequest.ChangeInstance(1, "m", "key", Change.EVICT, 7L))) {
      seeds.add(encodeRequest(request));
    }
    // The fuzzer cannot guess names, so every type of request gets an empty body.
    listRecordTypes(Request.class)
        .map(type -> new TypeName(type.getSimpleName()))
        .forEach(name -> seeds.add(RecordCodec.encode(TypeName.class, name)));
    return seeds;
  }

  static List<byte[]> createSendSeeds() {
    WireWriter writer = new WireWriter();
    for (int size : new int[] {0, 3, 200}) {
      MessageCursor.writeHeader(writer, 1, 2, 3, size, size + 1, -1);
      writer.writeString("key").writeSized(new byte[size]);
    }
    return List.of(writer.toByteArray());
  }

  static List<byte[]> createSendResultSeeds() {
    return List.of(
        encodeRuns(
            List.of(
                new Run(0, 300, Outcome.APPLIED, null),
                new Run(300, 1, Outcome.DUPLICATE, null),
                new Run(301, 2, Outcome.REJECTED, Failure.of(ErrorCode.TOO_LARGE, "the key")))));
  }

  @MethodSource("createCallSeeds")
  @FuzzTest(maxDuration = "1m")
  void decodedCallSurvivesRoundTrip(byte[] body) {
    byte[] encoded;
    try {
      encoded = encodeRequest(Frames.decodeCall(createFrame(Frames.CALL, body)));
    } catch (MalformedDataException refusal) {
      assertThat(refusal.getMessage()).isNotBlank();
      return;
    }
    assertThat(encodeRequest(Frames.decodeCall(createFrame(Frames.CALL, encoded))))
        .isEqualTo(encoded);
  }

  @MethodSource("createSendSeeds")
  @FuzzTest(maxDuration = "1m")
  void messagesAreContiguousAndInsideTheBody(byte[] body) {
    byte[] array = new byte[body.length + 2 * PADDING_BYTES];
    System.arraycopy(body, 0, array, PADDING_BYTES, body.length);
    int end = PADDING_BYTES + body.length;
    MessageCursor cursor = new MessageCursor().wrap(array, PADDING_BYTES, end);
    int position = PADDING_BYTES;
    try {
      while (cursor.advance()) {
        assertThat(cursor.getStart()).isEqualTo(position);
        position = cursor.getEnd();
        assertThat(
                new int[] {
                  cursor.getStart(),
                  cursor.getKeyOffset(),
                  cursor.getKeyOffset() + cursor.getKeyLength(),
                  cursor.getPayloadOffset(),
                  position,
                  end
                })
            .isSorted();
        assertThat(cursor.getPayloadOffset() + cursor.getPayloadLength()).isEqualTo(position);
      }
      assertThat(position).isEqualTo(end);
    } catch (MalformedDataException refusal) {
      assertThat(position).isLessThan(end);
    }
  }

  @MethodSource("createSendResultSeeds")
  @FuzzTest(maxDuration = "1m")
  void decodedSendResultsSurviveRoundTrip(byte[] body) {
    List<Run> runs;
    try {
      runs = decodeRuns(body);
    } catch (MalformedDataException refusal) {
      assertThat(refusal.getMessage()).isNotBlank();
      return;
    }
    assertThat(runs).allMatch(run -> run.firstOrdinal() >= 0 && run.count() >= 0);
    assertThat(decodeRuns(encodeRuns(runs))).isEqualTo(runs);
  }

  private static Stream<Class<?>> listRecordTypes(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(FramesFuzzTest::listRecordTypes)
        : Stream.of(type);
  }

  private static byte[] createFrame(int type, byte[] body) {
    return Frames.writeHeader(new WireWriter(), type, 1, 1)
        .writeRaw(body, 0, body.length)
        .toByteArray();
  }

  private static byte[] encodeRequest(Request<?> request) {
    return RecordCodec.encode(Request.class, request);
  }

  private static byte[] encodeRuns(List<Run> runs) {
    WireWriter writer = new WireWriter();
    for (Run run : runs) {
      SendResults.writeRun(writer, run.firstOrdinal(), run.count(), run.outcome(), run.rejection());
    }
    return writer.toByteArray();
  }

  private static List<Run> decodeRuns(byte[] body) {
    List<Run> runs = new ArrayList<>();
    SendResults.read(
        createFrame(Frames.SEND_RESULT, body),
        (firstOrdinal, count, outcome, rejection) ->
            runs.add(new Run(firstOrdinal, count, outcome, rejection)));
    return runs;
  }
}
