package dev.pawl.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A JVM encodes paths in the character set of its locale, so this test starts another JVM. */
@EnabledOnOs(OS.LINUX)
@Timeout(120)
class PathEncodingTest {
  private static final String LOCALE = "latin1";

  @TempDir Path directory;

  /** Few machines have an ISO-8859-1 locale, or the sources for one. */
  @BeforeEach
  void compileLocale() throws IOException, InterruptedException {
    Path charmap =
        Files.writeString(
            directory.resolve("charmap"),
            IntStream.range(0, 256)
                .mapToObj(code -> "<U%04X> \\x%02x\n".formatted(code, code))
                .collect(
                    Collectors.joining(
                        "", "<code_set_name> ISO-8859-1\nCHARMAP\n", "END CHARMAP\n")));
    Path definition =
        Files.writeString(directory.resolve("definition"), "LC_CTYPE\nEND LC_CTYPE\n");
    runCommand(
        "localedef",
        "--force",
        "--charmap=" + charmap,
        "--inputfile=" + definition,
        directory.resolve(LOCALE).toString());
  }

  @Test
  void opensANonAsciiDirectoryInALatin1Locale() throws IOException, InterruptedException {
    String output =
        runCommand(
            ProcessHandle.current().info().command().orElseThrow(),
            "--enable-native-access=ALL-UNNAMED",
            "--class-path=" + System.getProperty("java.class.path"),
            Child.class.getName(),
            directory.toString());

    assertThat(output).contains("opened with ISO-8859-1");
  }

  private String runCommand(String... command) throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(Map.of("LOCPATH", directory.toString(), "LC_ALL", LOCALE));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), ISO_8859_1);
    process.waitFor();
    return output;
  }

  static final class Child {
    private Child() {}

    public static void main(String[] arguments) throws IOException {
      Path nodeDirectory = Files.createDirectory(Path.of(arguments[0], "grün"));
      new DiskNode(nodeDirectory, DiskNode.SMALL_CONFIG).close();
      System.out.println("opened with " + System.getProperty("native.encoding"));
    }
  }
}
