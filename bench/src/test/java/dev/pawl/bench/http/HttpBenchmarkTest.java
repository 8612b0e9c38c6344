package dev.pawl.bench.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.bench.verification.Verification;
import dev.pawl.bench.workload.WorkloadKind;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class HttpBenchmarkTest {
  @ParameterizedTest
  @CsvSource({
    "ZIPF,  20, 0,    true,  false, false, true",
    "FLEET, 20, 2000, false, true,  false, false",
    "FLEET, 1,  0,    false, false, true,  false"
  })
  void statesAndOutputsMatchTheModel(
      WorkloadKind workload,
      int batchSize,
      long rate,
      boolean usesIdempotencyKeys,
      boolean usesSequences,
      boolean usesTenantTokens,
      boolean usesTls)
      throws Exception {
    boolean emitsAlways = workload == WorkloadKind.ZIPF;
    var options =
        new HttpBenchmark.Options(
            workload,
            7,
            500,
            3,
            batchSize,
            rate,
            usesIdempotencyKeys,
            usesSequences,
            usesTenantTokens,
            emitsAlways,
            usesSequences ? 2 : 0,
            usesTenantTokens,
            Duration.ofMillis(usesSequences ? 500 : 0),
            Duration.ofSeconds(1));
    LocalClusterSpec spec = LocalClusterSpec.ofNodes(1).withPartitionCount(4).withSmallFootprint();
    try (var cluster = LocalCluster.startTemporary(usesTls ? spec.withTls() : spec);
        var benchmark = new HttpBenchmark(options, _ -> {})) {
      HttpBenchmark.Result result = benchmark.run(cluster);
      Verification verification = result.verification();

      assertThat(verification.mismatches()).isEmpty();
      assertThat(result.killCount() > 0).isEqualTo(usesSequences);
      assertThat(verification.instanceCount()).isEqualTo(500);
      assertThat(verification.outputCount()).isGreaterThanOrEqualTo(emitsAlways ? 501 : 0);
    }
  }
}
