package dev.pawl.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.values.Limits;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The reader of plain text must agree with the general one, on rows and on what it refuses. */
class PlainJsonPropertyTest {
  private static final Advice ADVICE = new Advice("text", "field");
  private static final List<String> REFUSED = List.of("refused");
  private static final String MUTATIONS = "{}[]\",: \n\r\t\f\u007f-+.eE01atn/";

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void readersAgreeOnRandomAndMutatedInputs() throws IOException {
    int acceptedCount = 0;
    for (int count = 0; count < 20_000; count++) {
      StringBuilder text =
          new StringBuilder(
              random.nextBoolean()
                  ? "[" + join(this::createMessage, ",") + "]"
                  : join(this::createMessage, choose("", " ", "\n", "\r\n")));
      while (!text.isEmpty() && random.nextInt(3) == 0) {
        int index = random.nextInt(text.length());
        int source = random.nextInt(MUTATIONS.length());
        text.replace(
            index,
            index + random.nextInt(2),
            MUTATIONS.substring(source, source + random.nextInt(2)));
      }
      acceptedCount += compareReaders(text.toString());
    }
    assertThat(acceptedCount).as("accepted of 60,000").isBetween(15_000, 45_000);
  }

  @Test
  void readersAgreeAtTheLimits() throws IOException {
    for (int excess = -4; excess <= 4; excess++) {
      for (String payload :
          List.of(
              "[ \"" + "x".repeat(Limits.MAX_PAYLOAD_BYTES - 4 + excess) + "\" ]",
              "{\"" + "n".repeat(50_000 + excess) + "\":1}",
              "[" + "1".repeat(1_000 + excess) + "]",
              "[-1." + "1".repeat(1_000 + excess) + "e5]",
              "[".repeat(1_000 + excess) + "]".repeat(1_000 + excess))) {
        compareReaders("{\"key\":\"k\",\"sequence\":1,\"payload\":" + payload + "}");
      }
    }
  }

  @Test
  void escapesAndOtherEncodingsNeedTheGeneralReader() throws IOException {
    for (String text : List.of("\"\\u0041\"", "\"é\"", "{\0}\0")) {
      assertThat(
              JsonRowReader.tryOpenPlain(
                  text.getBytes(UTF_8), new KeySource.Envelope(), ExtraFields.NONE, ADVICE))
          .isNull();
    }
  }

  /** Returns the number of key sources with which {@code text} is accepted. */
  private static int compareReaders(String text) throws IOException {
    int acceptedCount = 0;
    for (KeySource source :
        List.of(
            new KeySource.Envelope(),
            new KeySource.Field("key"),
            new KeySource.Field("payload.a"))) {
      ExtraFields fields =
          source instanceof KeySource.Envelope
              ? ExtraFields.ofEnvelope(false)
              : ExtraFields.ofSequence("sequence", null);
      List<String> expected =
          readRows(new JsonRowReader(new StringReader(text), source, fields, ADVICE));
      assertThat(readRows(JsonRowReader.tryOpenPlain(text.getBytes(UTF_8), source, fields, ADVICE)))
          .as("%.200s", text)
          .isEqualTo(expected);
      acceptedCount += expected.equals(REFUSED) ? 0 : 1;
    }
    return acceptedCount;
  }

  private static List<String> readRows(RowReader reader) throws IOException {
    List<String> rows = new ArrayList<>();
    try (reader) {
      for (InputRow row; (row = reader.readRow()) != null; ) {
        rows.add(
            new String(row.key(), UTF_8)
                + "|"
                + row.messageSequence()
                + "|"
                + new String(row.payload(), UTF_8));
      }
    } catch (PawlException _) {
      return REFUSED;
    }
    return rows;
  }

  private String createMessage() {
    return "{\"key\":%s,\"sequence\":%d,\"payload\":%s}"
        .formatted(choose("\"k\"", " \"a b\" ", "17"), random.nextInt(100), createValue(3));
  }

  private String createValue(int depth) {
    String value =
        switch (random.nextInt(depth == 0 ? 1 : 3)) {
          case 0 -> choose("0", "-0", "1.50", "2E+3", "true", "null", "\"\"", "\" a: [b} \"");
          case 1 -> "[" + join(() -> createValue(depth - 1), ",") + choose("]", " ]");
          default ->
              "{"
                  + join(
                      () -> choose("\"a\":", " \"b c\" :", "\"\":") + createValue(depth - 1), ",")
                  + choose("}", "\n}");
        };
    return choose("", "", " ", "\t") + value + choose("", "", " ", "\r\n");
  }

  private String join(Supplier<String> element, String separator) {
    return Stream.generate(element).limit(random.nextInt(4)).collect(Collectors.joining(separator));
  }

  private String choose(String... options) {
    return options[random.nextInt(options.length)];
  }
}
