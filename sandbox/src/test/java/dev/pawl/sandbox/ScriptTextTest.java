package dev.pawl.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.api.Trap;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How scripts decode bytes, and format and compare text. */
class ScriptTextTest {
  /** The bytes at which the rules of UTF-8 change, and a digit. */
  private static final byte[] BOUNDARY_BYTES =
      HexFormat.of().parseHex("00357f808f909fa0bfc0c1c2dfe0e1ecedeeeff0f1f3f4f5ff");

  private final WasmRuntime runtime = new WasmRuntime();
  private final GuestExecutor executor = runtime.createExecutor();
  private final RecordingHost host = new RecordingHost();

  private GuestModule loadBody(String body) throws InvalidModuleException {
    return runtime.load(
        ("export function onMessage(message, { emit }) {" + body + "}").getBytes(UTF_8));
  }

  private Trap runMessage(GuestModule module) {
    host.outputs.clear();
    return executor.run(module, Callback.MESSAGE, 0, 100_000_000, host);
  }

  @Test
  void textDecodesAsTheEncodingStandardSays() throws InvalidModuleException {
    GuestModule module = loadBody("emit(Array.from(message.text(), (c) => c.codePointAt(0)))");
    Random random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      host.input = new byte[random.nextInt(10)];
      for (int index = 0; index < host.input.length; index++) {
        host.input[index] = BOUNDARY_BYTES[random.nextInt(BOUNDARY_BYTES.length)];
      }

      assertThat(runMessage(module)).isNull();
      assertThat(host.outputs.getFirst())
          .as("code points of %s", HexFormat.of().formatHex(host.input))
          .asString(UTF_8)
          .isEqualTo(decodeCodePoints(host.input));
    }
  }

  /** The JDK differs only in that it replaces a whole encoded surrogate, and not each byte. */
  private static String decodeCodePoints(byte[] input) {
    byte[] bytes = input.clone();
    for (int index = 0; index + 1 < bytes.length; index++) {
      if (bytes[index] == (byte) 0xed && (bytes[index + 1] & 0xe0) == 0xa0) {
        bytes[index] = (byte) 0xff;
      }
    }
    return new String(bytes, UTF_8)
        .codePoints()
        .mapToObj(Integer::toString)
        .collect(Collectors.joining(",", "[", "]"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"fc", "c080", "eda080", "eda0bdedb880", "f4908080", "e282"})
  void jsonWithInvalidUtf8Throws(String sequence) throws InvalidModuleException {
    host.input = HexFormat.of().parseHex("5b22" + sequence + "225d");

    assertThat(runMessage(loadBody("message.json()")))
        .hasMessageContaining("the payload has invalid UTF-8 at byte 2");
  }

  @Test
  void everyMethodThatTakesALocaleRefusesOneAndWorksWithout() throws InvalidModuleException {
    String body =
        """
        for (const value of [new Date(0), 1234.5, 10n, "i", [1], new Uint8Array(1), {}]) {
          for (let owner = Object(value); (owner = Object.getPrototypeOf(owner)); ) {
            for (const name of Object.getOwnPropertyNames(owner).filter((name) => /locale/i.test(name))) {
              const operands = name === "localeCompare" ? ["j"] : [];
              if (value[name].name !== name) throw new Error(name + " has another name");
              emit(value[name](...operands, undefined, undefined));
              for (const options of [["de-DE"], [undefined, { timeZone: "Asia/Shanghai" }], [[], {}]]) {
                try {
                  value[name](...operands, ...options);
                } catch (error) {
                  if (error instanceof RangeError && error.message.startsWith(name)) continue;
                }
                throw new Error(name + " ignores " + JSON.stringify(options));
              }
            }
          }
        }
        """;

    assertThat(runMessage(loadBody(body))).isNull();
    assertThat(host.outputs.stream().map(output -> new String(output, UTF_8)))
        .contains("\"01/01/1970, 12:00:00 AM\"", "\"1234.5\"", "\"10\"", "\"I\"", "-1");
  }
}
