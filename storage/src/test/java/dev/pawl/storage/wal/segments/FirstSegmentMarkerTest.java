package dev.pawl.storage.wal.segments;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.SimulatedNode;
import dev.pawl.storage.disk.FileOwner;
import dev.pawl.storage.disk.StorageContext;
import dev.pawl.storage.wal.Wal;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FirstSegmentMarkerTest {
  /** Build b222fc28 deletes expired segments, and leaves the marker as it is. */
  @ParameterizedTest
  @CsvSource({"true, 2", "false, 0"})
  void markerCountsOnlyIfTheLastProcessKeptItCurrent(boolean isMarked, int expectedDamageCount)
      throws IOException {
    StorageContext context =
        StorageContext.create(new SimulatedNode(1).getDisk().createPlatform(), _ -> {});
    WalDirectory directory = new WalDirectory(context.files(), Path.of("/"));
    new FirstSegmentMarker(directory).recordNumber(7);
    WalIndex index = new WalIndex();
    index.setLogStartSegment(9);
    if (isMarked) {
      index.setFirstSegmentMarked();
    }
    Wal.createSegment(directory, FileOwner.ofDirectory(1), index, context);

    WalRecovery.recover(directory, context.damageCounter());

    assertThat(context.damageCounter().getCount()).isEqualTo(expectedDamageCount);
  }
}
