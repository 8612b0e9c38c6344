package dev.pawl.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.wire.Bytes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LaterVersionTest {
  @ParameterizedTest
  @CsvSource({"7, 4, true", "7, 5, false", "8, 4, false", "0, 4, false", ", 4, true", ", 5, false"})
  void changeOfAnOlderReleaseMayHaveAddedAVersion(
      Integer moduleId, long position, boolean expected) {
    RecentChanges changes =
        RecentChanges.EMPTY.plus(new Row.ChangeRow(5, 1, Bytes.EMPTY, null, 0, 0, moduleId));

    assertThat(changes.hasLaterVersion(7, new ChangeId(2, position, 0, 0))).isEqualTo(expected);
  }
}
