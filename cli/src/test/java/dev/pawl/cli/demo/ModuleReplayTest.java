package dev.pawl.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.cli.demo.SimulatedFleet.Report;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.Instance;
import java.util.List;
import org.junit.jupiter.api.Test;

class ModuleReplayTest {
  private static final String MODULE = "report_digest";

  /** The digest of the payloads 1 and 2, in this order. */
  private static final List<Instance> INSTANCES =
      List.of(new Instance("a", 1, 1, new byte[] {(byte) 0xb5, 1, 0, 0, 0, 1, 0, 0}, List.of()));

  @Test
  void acceptsTheSameReports() throws Exception {
    assertThat(replayPayloads(1, 2).findMismatches(INSTANCES, List.of())).isEmpty();
  }

  @Test
  void detectsAMissingRepeatedOrReorderedReport() throws Exception {
    for (int[] payloads : new int[][] {{2}, {1, 2, 2}, {2, 1}}) {
      assertThat(replayPayloads(payloads).findMismatches(INSTANCES, List.of()))
          .singleElement()
          .asString()
          .startsWith("state of report_digest/a");
    }
  }

  @Test
  void detectsAMissingOrUnexpectedInstance() throws Exception {
    assertThat(replayPayloads(1, 2).findMismatches(List.of(), List.of())).hasSize(1);
    assertThat(replayPayloads().findMismatches(INSTANCES, List.of())).hasSize(1);
  }

  @Test
  void detectsAnUnexpectedOutput() throws Exception {
    Output output = new Output(1, 1, "acme", "telemetry", MODULE, "a", 1, 0, "x".getBytes(UTF_8));

    assertThat(replayPayloads(1, 2).findMismatches(INSTANCES, List.of(output)))
        .containsExactly("outputs of report_digest/a: expected null, found [x]");
  }

  private static ModuleReplay replayPayloads(int... payloads) throws Exception {
    ModuleReplay replay = new ModuleReplay(MODULE, SimulatedFleet.readModules().get(MODULE));
    for (int payload : payloads) {
      replay.apply(new Report("a", new byte[] {(byte) payload, 0, 0, 0, 0, 0, 0, 0}));
    }
    return replay;
  }
}
