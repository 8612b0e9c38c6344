package dev.pawl.bench.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ReadBenchmarkTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsReturnTheStatesThatWerePut(boolean usesHttp) throws Exception {
    try (var cluster =
        LocalCluster.startTemporary(
            LocalClusterSpec.ofNodes(1).withPartitionCount(4).withSmallFootprint())) {
      var options = new ReadBenchmark.Options(usesHttp, 50, 200, Duration.ofSeconds(1));
      ReadBenchmark.Result result = new ReadBenchmark(options).run(cluster);

      assertThat(result.readsPerSecond()).isPositive();
      assertThat(result.mismatchCount()).isZero();
    }
  }
}
