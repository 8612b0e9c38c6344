package dev.pawl.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.KeyRange;
import dev.pawl.storage.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetainedLogTest {
  @Test
  void deletesLargeRunsAsRangesAndSkipsOtherSequences() {
    List<Retained> entries = new ArrayList<>();
    for (long sequence : new long[] {7, 1, 3, 8, 2, 5}) {
      entries.add(new Retained(sequence, 1, false, 40_000));
    }
    WriteBatch batch = new WriteBatch();

    RetainedLog.deleteRuns(entries, batch);

    List<String> operations = new ArrayList<>();
    batch.accept(
        new WriteBatch.Visitor() {
          @Override
          public void put(byte[] key, byte[] value) {
            operations.add("put " + formatKey(key));
          }

          @Override
          public void delete(byte[] key) {
            operations.add(formatKey(key));
          }

          @Override
          public void deleteRange(KeyRange range) {
            operations.add(formatKey(range.start()) + ".." + formatKey(range.end()));
          }
        });
    assertThat(operations).containsExactly("r1..r4", "b1..b4", "r5", "b5", "r7..r9", "b7..b9");
  }

  private static String formatKey(byte[] key) {
    return Character.toString(key[0]) + Table.readId(key);
  }
}
