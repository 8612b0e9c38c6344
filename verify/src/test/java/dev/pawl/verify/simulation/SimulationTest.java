package dev.pawl.verify.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class SimulationTest {
  private static final int SEED_COUNT = 80;
  private static final int DATA_LOSS_SEED_COUNT = 20;
  private static final int ROLLOUT_SEED_COUNT = 12;
  private static final int PIPELINE_SEED_COUNT = 30;

  static LongStream getSeeds() {
    return LongStream.rangeClosed(1, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void keepsEveryInvariant(long seed) {
    SimulationResult result = Simulation.runSeed(seed);

    assertThat(result.failure()).as("pawl verify simulate --seed %d", seed).isNull();
    assertThat(result.acknowledgedCount()).isPositive();
  }

  /** Two of 400 seeds show it. After a change that moves the faults, find another one. */
  @Test
  @ExpectedFailure(value = "slow-link-failover", message = "after the SLOW_LINK")
  void everyPartitionServesSoonBesideASlowLink() {
    assertThat(Simulation.runSeed(570_214).failure()).isNull();
  }

  @Test
  @ExpectedFailure(value = "stuck-demotion", message = "the cluster has not settled")
  void demotedReplicaIsPromotedAfterTheFaults() {
    assertThat(Simulation.runSeed(2_005_103_734).failure()).isNull();
  }

  static LongStream getDataLossSeeds() {
    // In the last two, a change is retried after the catalog has adopted a fetched copy.
    return LongStream.concat(
        LongStream.rangeClosed(1, DATA_LOSS_SEED_COUNT), LongStream.of(3_070_139, 3_090_223));
  }

  @ParameterizedTest
  @MethodSource("getDataLossSeeds")
  void keepsEveryInvariantAcrossAcceptedLosses(long seed) {
    SimulationResult result = Simulation.runSeed(seed, true);

    assertThat(result.failure()).as("pawl verify simulate --data-loss --seed %d", seed).isNull();
  }

  @ParameterizedTest
  @MethodSource("getPipelineSeeds")
  void keepsEveryInvariantAcrossARestore(long seed) {
    SimulationResult result = Simulation.runPipelineSeed(seed, true);

    assertThat(result.failure()).as("pawl verify simulate --backup --seed %d", seed).isNull();
  }

  static LongStream getPipelineSeeds() {
    return LongStream.rangeClosed(1, PIPELINE_SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("getPipelineSeeds")
  void keepsEveryInvariantInAPipeline(long seed) {
    SimulationResult result = Simulation.runPipelineSeed(seed, false);

    assertThat(result.failure()).as("pawl verify simulate --pipeline --seed %d", seed).isNull();
    assertThat(result.acknowledgedCount()).isPositive();
  }

  static LongStream getRolloutSeeds() {
    return LongStream.rangeClosed(1, ROLLOUT_SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("getRolloutSeeds")
  void keepsEveryInvariantInRollouts(long seed) {
    SimulationResult result = Simulation.runRolloutSeed(seed, false);

    assertThat(result.failure()).as("pawl verify simulate --rollout --seed %d", seed).isNull();
    assertThat(result.acknowledgedCount()).isPositive();
  }

  @Test
  void repeatsTheRunOfASeedExactly() {
    List<SimulationResult> results = LongStream.range(0, 8).mapToObj(Simulation::runSeed).toList();

    assertThat(LongStream.range(0, 8).parallel().mapToObj(Simulation::runSeed)).isEqualTo(results);
    assertThat(results).extracting(SimulationResult::fingerprint).doesNotHaveDuplicates();
  }
}
