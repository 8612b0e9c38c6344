package dev.pawl.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.bench.run.ResultFormat;
import dev.pawl.bench.tenants.Language;
import dev.pawl.bench.tenants.TenantsOptions;
import dev.pawl.bench.tenants.TenantsWorkload;
import dev.pawl.bench.workload.Workload;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class WorkerdBenchmarkTest {
  private static final Workload WORKLOAD =
      new TenantsWorkload(1, 60, 1, new TenantsOptions(3, Language.JAVASCRIPT, null));

  /** Without npm or its registry, the test is skipped, or fails in CI. */
  private static Path install() throws InterruptedException {
    try {
      return WorkerdInstallation.install();
    } catch (IOException e) {
      assertThat(System.getenv("CI")).withFailMessage("%s", e.getMessage()).isNull();
      return abort("SKIPPED: " + e.getMessage());
    }
  }

  private static RunResult run(Path program, Workload workload) throws IOException {
    return WorkerdBenchmark.run(
        program, workload, 2, Duration.ZERO, Duration.ofMillis(100), _ -> {});
  }

  @Test
  void verifiesEveryInstance() throws IOException, InterruptedException {
    RunResult result = run(install(), WORKLOAD);
    assertThat(result.verifiedStateCount()).isBetween(65L, 90L);
    assertThat(result.verifiedOutputCount()).isPositive();
    assertThat(result.serverCpuMicrosPerMessage()).isPositive();
  }

  @Test
  void failsIfWorkerdRunsOtherCode() throws InterruptedException {
    Path program = install();
    assertThatThrownBy(() -> run(program, changeModules()))
        .hasMessageContaining("differs from the oracle's");
  }

  /** Returns the workload with modules that start their checksum at 1, unlike the oracle's. */
  private static Workload changeModules() {
    return (Workload)
        Proxy.newProxyInstance(
            Workload.class.getClassLoader(),
            new Class<?>[] {Workload.class},
            (_, method, arguments) -> {
              Object result = method.invoke(WORKLOAD, arguments);
              return result instanceof byte[] module
                  ? new String(module, UTF_8).replace("checksum: 0", "checksum: 1").getBytes(UTF_8)
                  : result;
            });
  }

  @Test
  void efficiencyRatioDividesMedians() {
    JsonNode report =
        ResultFormat.JSON.valueToTree(
            WorkerdComparison.of(
                List.of(createRun(100), createRun(200), createRun(90)),
                List.of(createRun(300), createRun(400), createRun(900))));
    assertThat(report.required("efficiency_ratio").asDouble()).isEqualTo(4);
    assertThat(report.required("worst_efficiency_ratio").asDouble()).isEqualTo(1.5);
    assertThat(report.required("verified").asBoolean()).isTrue();
  }

  private static RunResult createRun(double cpuMicros) {
    return new RunResult(1_000, cpuMicros, 1, 1, 1, false, 1, 1, "");
  }
}
