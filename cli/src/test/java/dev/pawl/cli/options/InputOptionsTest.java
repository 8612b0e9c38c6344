package dev.pawl.cli.options;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.input.InputRow;
import dev.pawl.input.RowReader;
import dev.pawl.protocol.PawlException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

@Timeout(30)
@Tag("slow")
class InputOptionsTest {
  private static final String[] KEY_FIELD = {"--key-field", "id"};

  @Test
  void readsEnvelopesAsPeopleSaveThem() throws IOException {
    String input =
        """
        \uFEFF{"key": "a", "payload": "é😀"}\r
        \r
        {"payload": {"n": [1e5, -0.0, 0.10, null, "😀"]}, "key": 7}\r
        {"key": "b", "payload_base64": "aGk="}\
        """;

    assertThat(readAll(input))
        .containsExactly("1 a é😀", "3 7 {\"n\":[1e5,-0.0,0.10,null,\"😀\"]}", "4 b hi");
  }

  @Test
  void sendsWholeJsonRows() throws IOException {
    assertThat(
            readAll(
                "{\"x\": {\"id\": 1}, \"id\": 12345678901234567890}\n{\"id\": \"b\"}\n", KEY_FIELD))
        .containsExactly(
            "1 12345678901234567890 {\"x\":{\"id\":1},\"id\":12345678901234567890}",
            "2 b {\"id\":\"b\"}");
  }

  @Test
  void readsCsvAsSpreadsheetsSaveIt() throws IOException {
    String input = "\uFEFF\"id\"; note ;\r\n\r\n007;\"a;\"\"b\"\"\nc\";\r\n;;\r\n8;5\" pipe;\r\n";

    assertThat(readAll(input, "--key-field", "id", "--delimiter", ";"))
        .containsExactly(
            "3 007 {\"id\":\"007\",\"note\":\"a;\\\"b\\\"\\nc\"}",
            "6 8 {\"id\":\"8\",\"note\":\"5\\\" pipe\"}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Total,Total,12", "Grand Total,2,12", ",TOTALS:,12", " sum ,2,12"})
  void refusesATotalRowUnlessItIsAllowed(String totalRow) throws IOException {
    String input = "date,id,km\r\nMonday,a,5\r\nMonday,b,7\r\n" + totalRow + "\r\n,,\r\n";

    assertThatThrownBy(() -> readAll(input, KEY_FIELD))
        .hasMessageContainingAll("line 4:", "--allow-total-row");
    assertThat(readAll(input, "--key-field", "id", "--allow-total-row")).hasSize(3);
  }

  @Test
  void readsTotalAsDataElsewhere() throws IOException {
    assertThat(readAll("id,brand\nTotal,a\n\nTotal,b\n7,Total\n", KEY_FIELD))
        .containsExactly(
            "2 Total {\"id\":\"Total\",\"brand\":\"a\"}",
            "4 Total {\"id\":\"Total\",\"brand\":\"b\"}",
            "5 7 {\"id\":\"7\",\"brand\":\"Total\"}");
  }

  @Test
  void readsAnotherEncodingOnlyWhenItIsNamed() throws IOException {
    byte[] input = "id,name\n1,plain\n2,Zoë\n".getBytes(StandardCharsets.ISO_8859_1);

    assertThat(readAll(input, "--key-field", "id", "--encoding", "windows-1252"))
        .endsWith("3 2 {\"id\":\"2\",\"name\":\"Zoë\"}");
    assertThatThrownBy(() -> readAll(input, KEY_FIELD))
        .hasMessageContainingAll("line 3", "--encoding");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "n,id~3,van-1~4,van-1~",
        "n;id~3;van-1~4;van-1~",
        "n\tid~3\tvan-1~4\tvan-1~",
        "\"n\"|\"id\"~\"3\"|\"van-1\"~\"4\"|\"van-1\"~",
        "n, id~3, van-1~ 4 ,van-1 ~",
        "n, \"id\"~3, \"van-1\"~4,van-1~",
        "n,id~3,van-1,~4,van-1,~",
        "n,id,~3,van-1~4,van-1~",
        ",n,id~0,3,van-1~1,4,van-1~",
        "sep=;~Trips of May~~n;id~3;van-1~4;van-1~",
        "Trips,~n,id~3,van-1~4,van-1~",
        "n,id~3,van-1~n,id~4,van-1~",
        "\uFEFF\"n\",id~3,van-1~\uFEFF\"n\",id~4,van-1~",
        "[{\"n\": \"3\", \"id\": \"van-1\"}, {\"n\": \"4\", \"id\": \"van-1\"}]",
        "[~{~\"n\": \"3\",~\"id\": \"van-1\"~}~]~[]~{\"n\": \"4\", \"id\": \"van-1\"}"
      })
  void everyFormOfATableGivesTheSameMessages(String lines) throws IOException {
    for (String lineBreak : List.of("\n", "\r\n", "\r")) {
      for (String[] options : List.of(KEY_FIELD, new String[] {"--key", "van-1"})) {
        assertThat(readAll(lines.replace("~", lineBreak), options))
            .map(row -> row.substring(row.indexOf(' ') + 1))
            .containsExactly(
                "van-1 {\"n\":\"3\",\"id\":\"van-1\"}", "van-1 {\"n\":\"4\",\"id\":\"van-1\"}");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"b, \"x, y\"", "b, \"x,y\" ", "b, \", \"", "b, \"x \"\"1\"\", y\""})
  void refusesARowThatIsSplitBetweenQuotes(String row) throws IOException {
    String input = "id,left,right\na,1,2\n" + row + "\n";
    assertThatThrownBy(() -> readAll(input, KEY_FIELD))
        .hasMessageContainingAll("line 3", "quotes after a space");
    assertThat(readAll(input, "--key-field", "id", "--quotes", "LITERAL")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,5\",7\"~b, \"x\", \"y\"",
        "a, \"x,1~b,2,7\"",
        "a, \"x\" y,7\"~b, \"x, \"y\"",
        "a,\"\"\"x\",\"y\"\"\"~b,\"x, y\",z"
      })
  void acceptsQuotesThatEncloseNoSplitValue(String rows) throws IOException {
    assertThat(readAll("id,left,right\n" + rows.replace('~', '\n'), KEY_FIELD)).hasSize(2);
  }

  @Test
  void keyColumnMayDifferInCaseOnlyIfNoneMatchesExactly() throws IOException {
    assertThat(readAll("N;ID\n3;a\n", KEY_FIELD)).containsExactly("2 a {\"N\":\"3\",\"ID\":\"a\"}");
    assertThat(readAll("ID\nID,id\n3,a\n", KEY_FIELD))
        .containsExactly("3 a {\"ID\":\"3\",\"id\":\"a\"}");
  }

  @Test
  void valueThatEqualsTheKeyFieldDoesNotMakeItsRowTheHeader() {
    assertThatThrownBy(
            () -> readAll("Vehicle,Type\na,vehicle\nb,trailer\n", "--key-field", "vehicle"))
        .hasMessageContaining("line 2: the header may be this line or line 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Engine log~0;800~1;900~                      | line 2: expected a header
          Time;Speed, km/h~0;12,5~1;13,5~              | line 1: the delimiter may be ',' or ';'
          Trips of May,~id,km~a,5~Trips of June,~id,km | line 5: line 4 looks like the title
          """)
  void refusesAnAmbiguousTable(String lines, String cause) {
    assertThatThrownBy(() -> readAll(lines.replace('~', '\n'), "--key", "k"))
        .hasMessageContaining(cause);
  }

  @Test
  void refusesARowWithAnEmptyValueAboveTheHeader() throws IOException {
    String sorted = "bus-1,40,\nid,speed,note\nvan-1,41,late\n";
    String titled = "Exported:,today,,\nid,speed,fuel,note\nvan-1,41,9,late\n";

    assertThatThrownBy(() -> readAll(sorted, "--key-field", "id"))
        .hasMessageContainingAll("line 1", "--header-line 2");
    assertThat(readAll(titled, "--key-field", "id")).hasSize(1);
  }

  @Test
  void refusesACompleteRowAboveTheHeaderUnlessItsLineIsGiven() throws IOException {
    String sorted = "Export\nbus-1,40\nid,speed\nvan-1,41\n";

    assertThatThrownBy(() -> readAll(sorted, "--key-field", "id"))
        .hasMessageContainingAll("line 2", "--header-line 3");
    assertThat(readAll(sorted, "--key-field", "id", "--header-line", "3")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Time;Speed, km/h~0;12~", "Time;Speed, km/h, mean~0;12~"})
  void firstRowDecidesBetweenDelimitersOfTheHeader(String lines) throws IOException {
    assertThat(readAll(lines.replace('~', '\n'), "--key", "k"))
        .singleElement()
        .asString()
        .startsWith("2 k {\"Time\":\"0\",\"Speed, km/h");
  }

  @Test
  void followsTheColumnOrderOfEachJoinedExport() throws IOException {
    assertThat(readAll("n,id\n3,a\nid,n\nb,4\n", KEY_FIELD))
        .containsExactly("2 a {\"n\":\"3\",\"id\":\"a\"}", "4 b {\"id\":\"b\",\"n\":\"4\"}");
  }

  @Test
  void keepsAnUnnamedFirstColumnThatIsNotTheRowNumber() throws IOException {
    assertThat(readAll(",id\n1700000000,a\n", KEY_FIELD))
        .containsExactly("2 a {\"column_1\":\"1700000000\",\"id\":\"a\"}");
  }

  @Test
  void unnamedFirstColumnIsSentOrOmittedAsAWhole() throws IOException {
    assertThat(readAll(",id\n23,a\n1,a\n", KEY_FIELD))
        .last()
        .asString()
        .contains("\"column_1\":\"1\"");
    assertThatThrownBy(() -> readAll(",id\n0,a\n1,a\n3,a\n", KEY_FIELD))
        .hasMessageContainingAll("line 4", "column 1 has no name");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,speed,fuel~a,50,300~ID,Fuel,Speed",
        "id,speed,fuel~a,50,300~vehicle,fuel,speed",
        "id,speed,fuel,lat~a,50,9,3~Vehicle,Fuel,Speed,Latitude",
        "id,speed,fuel~a,41,200~kph,id,liters",
        "id,speed,fuel,~a,41,200,~kph,id,liters,",
        ",id,speed~x,a,41~,kph,id",
        "id,speed,fuel~a,41,200~Kph,\" Id \",Liters",
        "id,driver,fuel~a,,~name,id,liters",
        "id,driver,fuel~a,Ann,200~name,id,liters",
        "id,name,2024~a,b,1~region,id,2025",
        "id,name,2024~a,b,1~ID,Name,2025",
        "id,lat,lon,2024~a,1,2,3~ID,Lon,Lat,2024",
        "id,speed,fuel~a,41,200~liters,speed,vehicle",
        "id,speed~a,41~\uFEFFID,kph",
        "id,sensor,temperature,error~v1,cabin,21,none~v2,temperature,ERROR,timeout"
      })
  void rowWithAColumnsNameIsRefusedUnlessItIsDeclaredData(String lines) throws IOException {
    String input = lines.replace('~', '\n') + "\n";
    for (String keyOption : List.of("--key-field=id", "--key=k")) {
      assertThatThrownBy(() -> readAll(input, keyOption, "--header-line=1"))
          .hasMessageContainingAll("line 3", "second header", "--single-header");
      assertThat(readAll(input, keyOption, "--header-line=1", "--single-header")).hasSize(2);
    }
  }

  /** A second export that keeps any name of the first is read by its own header, or refused. */
  @Test
  void joinedExportIsNeverReadByTheWrongHeader() throws IOException {
    List<String> names = List.of("id", "ID", "speed", "Speed", "fuel", "2024", "kph", "2025");
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int round = 0; round < 2_000; round++) {
      List<String> header = new ArrayList<>(names);
      Collections.shuffle(header, random);
      String first = "id,speed,2024\n" + (random.nextBoolean() ? "a,41,7" : "a,fast,") + "\n";
      String second = String.join(",", header.subList(0, 3)) + "\n1,2,3\n";
      if (second.matches("(?is).*(id|speed|2024).*")) {
        try {
          assertThat(readAll(first + second, KEY_FIELD))
              .as(first + second)
              .hasSize(2)
              .endsWith(readAll("\n\n" + second, KEY_FIELD).getFirst());
          acceptedCount++;
        } catch (PawlException e) {
          assertThat(e).hasMessageContainingAll("line 3", "second header");
        }
      }
    }
    assertThat(acceptedCount).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"\t", "|", ";"})
  void quotesThatEncloseWholeRowsNeedADecision(String delimiter) throws IOException {
    String input = "id,note\na,\"late\nb,ok\nc,rim 22\"\nd,\"ok\"\n".replace(",", delimiter);

    assertThatThrownBy(() -> readAll(input, KEY_FIELD))
        .hasMessageContainingAll("line 2", "--quotes");
    assertThatThrownBy(
            () -> readAll(input.replace("\"late", "late").replace("note", "\"note"), KEY_FIELD))
        .hasMessageContainingAll("line 1", "--quotes");
    assertThat(readAll(input, "--key-field=id", "--quotes=ENCLOSING")).hasSize(2);
    assertThat(readAll(input, "--key-field=id", "--quotes=LITERAL"))
        .hasSize(4)
        .endsWith("5 d {\"id\":\"d\",\"note\":\"\\\"ok\\\"\"}");
  }

  @Test
  void namesGzipAsTheCause() {
    assertThatThrownBy(() -> readAll(new byte[] {0x1f, (byte) 0x8b, 8, 0}, KEY_FIELD))
        .hasMessageContaining("gzip");
  }

  @Test
  void refusesATotalAboveASecondHeader() {
    assertThatThrownBy(() -> readAll("id,n\na,1\nTotal,1\nid,n\nb,2\n", KEY_FIELD))
        .hasMessageContainingAll("line 3", "total");
  }

  @Test
  void oneKeyNeedsAHeader() throws IOException {
    assertThat(readAll("speed\n1.5\n2\n", "--key", "k"))
        .containsExactly("2 k {\"speed\":\"1.5\"}", "3 k {\"speed\":\"2\"}");
    assertThatThrownBy(() -> readAll("Monday,5\nTuesday,6\n", "--key", "k"))
        .hasMessageContainingAll("line 1: expected a header", "--header-line");
    assertThat(readAll("a,b\nday,2026\nMonday,5\n", "--key", "k", "--header-line", "2"))
        .containsExactly("3 k {\"day\":\"Monday\",\"2026\":\"5\"}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"{\"x\":{\"id\":1},\"device\":{\"a\":[],\"id\":\"k\"}}", "{\"device.id\":\"k\"}"})
  void findsANestedKey(String row) throws IOException {
    assertThat(readAll(row, "--key-field", "device.id")).containsExactly("1 k " + row);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " "})
  void refusesAnEmptyKeyField(String key) {
    assertThatThrownBy(() -> readAll("{\"id\": \"" + key + "\"}", KEY_FIELD))
        .hasMessage("line 1: key field \"id\" is empty");
  }

  @Test
  void namesTheIndexOfABadMessageThatSharesItsLine() {
    assertThatThrownBy(() -> readAll("[{\"id\": 1}, {\"id\": 2}, {}]", KEY_FIELD))
        .hasMessage("line 1, message at index 2: missing key field \"id\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16LE", "UTF-16BE", "UTF-32LE"})
  void byteOrderMarkSelectsTheEncoding(String encoding) throws IOException {
    assertThat(readAll("\uFEFFid\tx\nZoë\t1\n".getBytes(Charset.forName(encoding)), KEY_FIELD))
        .containsExactly("2 Zoë {\"id\":\"Zoë\",\"x\":\"1\"}");
  }

  @Test
  void emptyInputHasNoRows() throws IOException {
    assertThat(readAll("")).isEmpty();
    assertThat(readAll("\n\n", KEY_FIELD)).isEmpty();
    assertThat(readAll("id,name\n", KEY_FIELD)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"key": "a"}                                      | missing field "payload"
          {"payload": 1}                                    | missing field "key"
          {"key": null, "payload": 1}                       | must be a string or a number
          {"key": "a", "key": "b", "payload": 1}            | appears twice
          {"key": "a", "payload": 1, "payload_base64": ""}  | only one of
          {"key": "a", "payload_base64": "?"}               | not base64
          {"key": "\\ud800", "payload": 1}                  | invalid text
          {"key": "a", "payload": [1                        | invalid JSON
          [1]                                               | expected a JSON object
          [[]]                                              | expected a JSON object
          text                                              | invalid JSON
          """)
  void namesTheLineAndCauseOfBadJson(String line, String cause) {
    String valid = "{\"key\": \"a\", \"payload\": 1}\n";

    assertThatThrownBy(() -> readAll(valid + line + "\n" + valid))
        .isInstanceOf(PawlException.class)
        .hasMessageContainingAll("line 2:", cause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id,x~1,2~3         | line 3: found 1 fields
          id,x~1,2,3         | line 2: found 3 fields
          id,x~,2            | line 2: key column "id" is empty
          no;x~1;2           | line 1: no CSV header has the column "id"; this line has "no", "x"
          id,x~1,2,~3,4      | line 3: found 2 fields, but the rows above have 3
          id,x~1,2~3,4,      | line 3: found 3 fields, but the rows above have 2
          id,x~1,2~id,y~3,4  | line 3: "id" is a column's name, so this may be a second header
          id,,x~1,2,3        | line 2: column 2 has a value
          id,x,x~1,2,3       | line 1: the header names column "x" twice
          id,~1,2            | line 2: found 2 fields, but the header names 1
          id,x~1,"open~2,y~  | line 2
          """)
  void namesTheLineAndCauseOfBadCsv(String lines, String cause) {
    assertThatThrownBy(() -> readAll(lines.replace('~', '\n'), KEY_FIELD))
        .isInstanceOf(PawlException.class)
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"id\": 1, \"x\": \"", "{\"id\": 1, \"x\": [", "id,x\n1,\""})
  @SuppressWarnings("InputStreamSlowMultibyteRead") // Only a few megabytes are read.
  void refusesAnEndlessRow(String prefix) {
    InputStream endless =
        new InputStream() {
          private int position;

          @Override
          public int read() {
            return position < prefix.length()
                ? prefix.charAt(position++)
                : "1,".charAt((position++ - prefix.length()) % 2);
          }
        };

    assertThatThrownBy(() -> open(endless, KEY_FIELD).readRow())
        .isInstanceOf(PawlException.class)
        .hasMessageContaining("line ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"id\": \"a\"}\n", "id,x\na,\n", "id,x\r\na,\"1\"\r\n"})
  void returnsARowBeforeTheNextOneArrives(String text) throws IOException {
    try (PipedOutputStream pipe = new PipedOutputStream()) {
      InputStream input = new PipedInputStream(pipe);
      pipe.write(text.getBytes(UTF_8));

      assertThat(open(input, KEY_FIELD).readRow().key()).asString(UTF_8).isEqualTo("a");
    }
  }

  private static RowReader open(InputStream input, String... options) throws IOException {
    return CommandLine.populateCommand(new InputOptions(), options).open(input, false, false);
  }

  private static List<String> readAll(String input, String... options) throws IOException {
    return readAll(input.getBytes(UTF_8), options);
  }

  private static List<String> readAll(byte[] input, String... options) throws IOException {
    List<String> rows = new ArrayList<>();
    try (RowReader reader = open(new ByteArrayInputStream(input), options)) {
      for (InputRow row; (row = reader.readRow()) != null; ) {
        rows.add(
            row.lineNumber()
                + " "
                + new String(row.key(), UTF_8)
                + " "
                + new String(row.payload(), UTF_8));
      }
    }
    return rows;
  }
}
