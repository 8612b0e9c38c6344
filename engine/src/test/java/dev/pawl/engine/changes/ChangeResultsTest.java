package dev.pawl.engine.changes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.values.ChangeId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeResultsTest {
  @ParameterizedTest
  @CsvSource({"CALLBACK_TRAPPED, now has id 1-2", "INVALID_ARGUMENT, now has id 1-2: text: more"})
  void removesOnlyATrapsReasonFromAResultOfClusterVersion2(ErrorCode code, String expectedMessage) {
    ChangeResults results = new ChangeResults();

    results.add(
        7, RecordCodec.encode(Failure.class, Failure.of(code, "now has id 1-2: text: more")));

    assertThat(RecordCodec.decode(Failure.class, results.findResult(new ChangeId(7, 0, 0, 0))))
        .isEqualTo(Failure.of(code, expectedMessage));
  }
}
