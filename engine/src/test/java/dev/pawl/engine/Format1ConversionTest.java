package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.StateMachine;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Builds the indexes by stream, which format 1 lacks, for more outputs than fit in memory. */
class Format1ConversionTest {
  private static final byte[] HEADER_KEY = {'h', 0, 0, 0, 0, 0, 0, 0, 0};
  private static final byte STREAM_OUTPUTS_PREFIX = 'o';
  private static final int OUTPUT_COUNT = 100_000;

  @Test
  void conversionFlushesInPagesAndStartsAgainAfterACrash() {
    PartitionFixture fixture = new PartitionFixture(1 << 20);
    for (int count = 0; count < OUTPUT_COUNT; count += 250) {
      fixture.send(1, "k", "emit a" + "; emit a".repeat(249));
    }
    fixture.flush();
    fixture.partition.close();
    FakeReplica replica = fixture.replica;
    List<String> expectedKeys = listKeys(replica);
    byte[] header = replica.rows.get(HEADER_KEY);
    header[0] = 1;
    replica.rows.keySet().removeIf(key -> key[0] == STREAM_OUTPUTS_PREFIX);
    assertThat(replica.rows).hasSize(expectedKeys.size() - OUTPUT_COUNT);

    StateMachine interrupted = fixture.engine.create(1, replica);
    replica.runStoreCallbacks();
    assertThat(interrupted.isLoaded()).isFalse();
    assertThat(interrupted.needsFlushToLoad()).isTrue();
    replica.write(interrupted, replica.collect(interrupted));

    assertThat(expectedKeys.size() - replica.rows.size())
        .isBetween(OUTPUT_COUNT / 2, OUTPUT_COUNT - 1);
    assertThat(replica.rows.get(HEADER_KEY)).isSameAs(header);

    fixture.restart();
    fixture.flush();
    assertThat(listKeys(replica)).isEqualTo(expectedKeys);
    assertThat(replica.rows.get(HEADER_KEY)[0]).isGreaterThan((byte) 1);
    assertThat(fixture.readOutputs()).isNotEmpty().containsOnly("a");
  }

  private static List<String> listKeys(FakeReplica replica) {
    return replica.rows.keySet().stream().map(HexFormat.of()::formatHex).toList();
  }
}
