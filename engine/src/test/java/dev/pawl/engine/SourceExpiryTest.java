package dev.pawl.engine;

import static dev.pawl.engine.PartitionFixture.SOURCE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.ClaimIdempotencyKey;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.Sources;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Marks, claims and epochs age with the partition's elapsed time, whatever the wall clock does. */
class SourceExpiryTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long KEY_ID = Sources.getEphemeralId("upload");

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @ParameterizedTest
  @ValueSource(longs = {0, HOUR_MILLIS, -HOUR_MILLIS})
  void retryIsADuplicateForTheRetentionAndThenRefused(long jumpMillis) {
    long epoch = fetchEpoch();
    assertThat(send(SOURCE_ID, epoch, 0)).isEqualTo("APPLIED");
    jumpAndCorrectClock(jumpMillis);
    assertThat(send(SOURCE_ID + 2, fetchEpoch(), 0)).isEqualTo("APPLIED");

    advanceSeconds(650);
    assertThat(send(SOURCE_ID, epoch, 0)).isEqualTo("DUPLICATE");
    for (int second = 0; second < 70; second++) {
      advanceSeconds(1);
      assertThat(send(SOURCE_ID, epoch, 0)).matches("DUPLICATE|SOURCE_EXPIRED.*");
    }
    fixture.flush();
    fixture.restart();
    assertThat(send(SOURCE_ID, epoch, 0)).startsWith("SOURCE_EXPIRED");
    assertThat(send(SOURCE_ID, Sources.NO_EPOCH, 1)).startsWith("OUT_OF_ORDER");
    assertThat(fixture.getState("k")).isEqualTo("aa");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, HOUR_MILLIS, -HOUR_MILLIS})
  void claimLastsForTheRetentionAcrossRestarts(long jumpMillis) {
    var claim = new ClaimIdempotencyKey(1, KEY_ID, -7);
    var otherBatch = new ClaimIdempotencyKey(1, KEY_ID, 8);
    assertThat(fixture.call(claim).isRepeat()).isFalse();
    fixture.restart();
    jumpAndCorrectClock(jumpMillis);
    assertThat(fixture.call(claim).isRepeat()).isTrue();
    fixture.flush();
    fixture.restart();

    advanceSeconds(650);
    assertThat(fixture.getError(otherBatch)).isEqualTo(ErrorCode.SOURCE_MISMATCH);
    advanceSeconds(70);
    assertThat(fixture.call(otherBatch).isRepeat()).isFalse();
  }

  @Test
  void epochThatThePartitionHasNotIssuedIsRefused() {
    long epoch = fetchEpoch();

    assertThat(send(SOURCE_ID, epoch + 1, 0)).startsWith("SOURCE_EXPIRED");
    assertThat(send(SOURCE_ID, Sources.NO_EPOCH, 0)).startsWith("SOURCE_EXPIRED");
    assertThat(send(SOURCE_ID, epoch, 0)).isEqualTo("APPLIED");
    assertThat(send(SOURCE_ID, Sources.NO_EPOCH, 1)).isEqualTo("APPLIED");
  }

  /** The clock is wrong for 40 s, which is long enough for an entry and a sweep. */
  private void jumpAndCorrectClock(long jumpMillis) {
    fixture.epochMillis += jumpMillis;
    advanceSeconds(40);
    fetchEpoch();
    fixture.epochMillis -= jumpMillis;
  }

  private void advanceSeconds(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      fixture.advanceMillis(1_000);
    }
  }

  private long fetchEpoch() {
    return fixture.call(new GetSourceEpoch()).elapsedMillis();
  }

  private String send(long sourceId, long epoch, long sequence) {
    return fixture.getOutcome(
        fixture.await(fixture.submit(1, sourceId, epoch, sequence, "k", "append a")));
  }
}
