package dev.pawl.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.BacktestModule;
import dev.pawl.protocol.PartitionRequest.BacktestPage;
import dev.pawl.protocol.PartitionRequest.CandidateCode;
import dev.pawl.protocol.wire.Bytes;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Checks that a backtest's undelivered findings stay within its charge. */
class BacktestMemoryTest {
  private static final int FIRING_COUNT = 1_000;

  /** The outputs of 60,000 bytes that fit into the documented 12 MiB. */
  private static final int MAX_HELD_FINDING_COUNT = (12 << 20) / 60_000;

  @Test
  void timerOfALaterKeyPausesWhenItsFindingsFillTheBatch() {
    PartitionFixture fixture = new PartitionFixture(64 << 20);
    new ModuleFixture(fixture).deployDeclared("log deployed", false, null);
    fixture.advanceMillis(10);
    long sinceMillis = fixture.epochMillis;
    fixture.send(1, "a", "append x");
    fixture.send(1, "b", "$version");
    fixture.advanceMillis(FIRING_COUNT + 1);
    fixture.send(1, "b", "cancel " + ScriptedGuests.FLOODING_TIMER_ID);
    String script = "timer " + ScriptedGuests.FLOODING_TIMER_ID + " 0";
    CandidateCode code = new CandidateCode(script.getBytes(UTF_8), Bytes.EMPTY);
    BacktestModule request =
        new BacktestModule(1, "m", PartitionRequest.UNCHECKED, sinceMillis, 1, null, Bytes.EMPTY);
    AtomicInteger callbackCount = new AtomicInteger();
    fixture.sliceListener = callbackCount::incrementAndGet;

    int findingCount = 0;
    BacktestPage page;
    do {
      callbackCount.set(0);
      long requestId = fixture.submitCall(request);
      while (!fixture.isAnswered(requestId)) {
        fixture.pauseMillis(1);
      }
      page = fixture.getReply(requestId, request);
      assertThat(callbackCount).hasValueLessThan(MAX_HELD_FINDING_COUNT);
      findingCount += page.findings().size();
      request = request.createNext(page, code);
    } while (page.nextPageToken().length > 0);

    assertThat(findingCount).isEqualTo(FIRING_COUNT);
  }
}
