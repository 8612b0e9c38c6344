package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.PartitionRequest.LogLine;
import dev.pawl.protocol.PartitionRequest.ReadLogs;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.values.Limits;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks each documented limit at its value, and one past it. */
class LimitsTest {
  private static final long UNLIMITED = 1L << 40;

  record CallbackLimit(String hostCall, int value, IntFunction<String> createScript) {}

  private final PartitionFixture fixture = new PartitionFixture(1 << 26);

  static Stream<CallbackLimit> listCallbackLimits() {
    return Stream.of(
        new CallbackLimit("state_resize", 65_536, size -> "size " + size),
        new CallbackLimit("timer_set", 64, count -> joinCommands(count, "timer %d 99999")),
        new CallbackLimit("emit", 1 << 20, size -> "zeros " + size),
        new CallbackLimit("emit", 256, count -> joinCommands(count, "emit %d")),
        new CallbackLimit(
            "emit", 2 << 20, size -> "zeros 8192;".repeat(254) + "zeros " + (size - 254 * 8192)));
  }

  @ParameterizedTest
  @MethodSource("listCallbackLimits")
  void callbackTrapsOnlyPastItsLimit(CallbackLimit limit) {
    fixture.send(1, "at", limit.createScript().apply(limit.value()));
    fixture.advanceMillis(4_000);
    fixture.send(1, "past", limit.createScript().apply(limit.value() + 1));

    assertThat(fixture.listDeadLetters()).extracting(DeadLetter::key).containsExactly("past");
    assertThat(fixture.listDeadLetters().getFirst().reason()).startsWith(limit.hostCall());
  }

  @Test
  void messageIsRefusedOnlyPastItsLimits() {
    String payload = "log " + "x".repeat(Limits.MAX_PAYLOAD_BYTES - 4);

    assertThat(fixture.send(1, "k".repeat(1024), payload)).isEqualTo("APPLIED");
    assertThat(fixture.send(1, "k".repeat(1025), "append a")).startsWith("TOO_LARGE");
    assertThat(fixture.send(1, "k", payload + "x")).startsWith("TOO_LARGE");
  }

  @Test
  void keepsTheNewest32LogLinesOf512Bytes() {
    fixture.send(1, "k", joinCommands(31, "log %d") + ";log " + "x".repeat(512));
    fixture.send(1, "k", "log " + "y".repeat(513));

    assertThat(fixture.call(new ReadLogs(1)).lines())
        .extracting(LogLine::text)
        .hasSize(32)
        .startsWith("1")
        .endsWith("x".repeat(512), "y".repeat(512));
  }

  @ParameterizedTest
  @CsvSource({"0, 500000000, messages-per-second", "1000000, 0, fuel-per-second"})
  void rateOfZeroAdmitsNoMessageAndRestoringItAdmitsTheNext(
      long messagesPerSecond, long fuelPerSecond, String quotaName) {
    fixture.send(1, "k", "append a");
    setRates(messagesPerSecond, fuelPerSecond);
    long refused = fixture.submit(1, 4, fixture.createEpoch(), 0, "k", "append b");
    fixture.advanceMillis(6_000);
    assertThat(fixture.getOutcome(refused)).startsWith("QUOTA_EXCEEDED").contains(quotaName);

    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT));

    assertThat(fixture.send(1, "k", "append c")).isEqualTo("APPLIED");
    assertThat(fixture.getState("k")).isEqualTo("ac");
  }

  /** No message arrives after the change, so nothing but the change can apply the new quota. */
  @ParameterizedTest
  @CsvSource({"0", "1"})
  void raisingTheFuelQuotaReleasesWaitingTimers(long fuelPerSecond) {
    fixture.send(1, "k", "timer 1 10; timer 2 20");
    setRates(UNLIMITED, fuelPerSecond);
    fixture.advanceMillis(100);
    fixture.advanceMillis(100);
    assertThat(fixture.readOutputs()).doesNotContain("timer2");

    fixture.changeCatalog(catalog -> catalog.setQuotas(Quotas.DEFAULT));
    fixture.advanceMillis(100);
    fixture.advanceMillis(100);

    assertThat(fixture.readOutputs()).containsExactly("timer1", "timer2");
  }

  private void setRates(long messagesPerSecond, long fuelPerSecond) {
    var quotas =
        new Quotas(
            messagesPerSecond,
            fuelPerSecond,
            UNLIMITED,
            UNLIMITED,
            UNLIMITED,
            UNLIMITED,
            UNLIMITED,
            UNLIMITED);
    fixture.changeCatalog(catalog -> catalog.setQuotas(quotas));
  }

  private static String joinCommands(int count, String format) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(";"));
  }
}
