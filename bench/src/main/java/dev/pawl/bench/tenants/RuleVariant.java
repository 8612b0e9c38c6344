package dev.pawl.bench.tenants;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.pawl.bench.workload.TenantProgram;
import dev.pawl.client.WarmUp;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * One tenant's module. Variants with different seeds differ in code: in the function that folds
 * reports into the state's checksum, and in the rule's thresholds and window sizes.
 */
public record RuleVariant(Rule rule, long seed) {
  private static final Pattern SETTING =
      Pattern.compile("\\d+; // Per tenant: (\\d+) to (\\d+)\\.");
  private static final List<String> CHECKSUM_OPERATORS = List.of("+", "-", "^");
  private static final List<String> CHECKSUM_OPERANDS =
      List.of(
          "report.engine.rpm",
          "report.position.heading",
          "report.driver.duty.length",
          "Math.round(report.position.speed_kph)",
          "Math.floor(report.engine.odometer_km)",
          "(report.engine.running ? 1 : 0)");

  /** {@code tenantFactor} in the Go guest's source. */
  private static final long GO_TEMPLATE_FACTOR = 0x3A5EED0F7E4A4715L;

  private static final int GO_FACTOR_BYTES = 9;

  /** One cycle of duties, so that the warm-up includes an output. */
  private static final int GO_WARM_UP_MESSAGE_COUNT = ReportWriter.REPORTS_PER_TRIP + 1;

  /** Returns the script or the WebAssembly binary. */
  public byte[] createModule() {
    return switch (rule.getLanguage()) {
      case JAVASCRIPT -> createScript().getBytes(UTF_8);
      case RUST -> new TenantProgram(seed).linkInto(RuleFiles.readBytes(rule.getTemplatePath()));
      case GO -> createGoBinary();
    };
  }

  /** Returns what the language's oracle needs, beside the rule's name, to run this variant. */
  String describeForOracle() {
    return switch (rule.getLanguage()) {
      case JAVASCRIPT -> createScript();
      case RUST -> new TenantProgram(seed).describeSteps();
      case GO -> Long.toString(getGoFactor());
    };
  }

  private String createScript() {
    var random = new SplittableRandom(seed);
    String source =
        SETTING
            .matcher(RuleFiles.readText(rule.getTemplatePath()))
            .replaceAll(
                match -> random.nextInt(parseGroup(match, 1), parseGroup(match, 2) + 1) + ";");
    var expression = new StringBuilder("checksum ^ report.id");
    for (int remaining = random.nextInt(2, 5); remaining > 0; remaining--) {
      expression
          .insert(0, "Math.imul(")
          .append(", %d) ".formatted(random.nextInt(Integer.MAX_VALUE) | 1))
          .append(CHECKSUM_OPERATORS.get(random.nextInt(CHECKSUM_OPERATORS.size())))
          .append(' ')
          .append(CHECKSUM_OPERANDS.get(random.nextInt(CHECKSUM_OPERANDS.size())));
    }
    return "%s\nfunction updateChecksum(checksum, report) {\n  return (%s) | 0;\n}\n\n%s"
        .formatted(RuleFiles.readText("library.js"), expression, source);
  }

  private static int parseGroup(MatchResult match, int group) {
    return Integer.parseInt(requireNonNull(match.group(group)));
  }

  /** Adds warm-up messages, as the manual advises for Go. */
  private byte[] createGoBinary() {
    String template = new String(RuleFiles.readBytes(rule.getTemplatePath()), ISO_8859_1);
    byte[] binary =
        template
            .replace(encodeFactor(GO_TEMPLATE_FACTOR), encodeFactor(getGoFactor()))
            .getBytes(ISO_8859_1);
    for (int ordinal = 0; ordinal < GO_WARM_UP_MESSAGE_COUNT; ordinal++) {
      byte[] report = ReportWriter.createReport(0, ordinal, rule.getSectionMask());
      binary = WarmUp.appendMessage(binary, "sample", report);
    }
    return binary;
  }

  /** Returns an odd number of 62 bits, like the template's. */
  private long getGoFactor() {
    return (seed >>> 2) | (1L << 61) | 1;
  }

  /** Returns the signed LEB128 bytes of {@code factor}, one in each character. */
  private static String encodeFactor(long factor) {
    var bytes = new StringBuilder();
    for (int index = 0; index < GO_FACTOR_BYTES; index++) {
      int continuationBit = index < GO_FACTOR_BYTES - 1 ? 0x80 : 0;
      bytes.append((char) (((factor >> (7 * index)) & 0x7f) | continuationBit));
    }
    return bytes.toString();
  }
}
