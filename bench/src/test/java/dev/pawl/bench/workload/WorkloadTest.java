package dev.pawl.bench.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class WorkloadTest {
  private static final int KEY_COUNT = 60_000;

  private static ModeledWorkload createWorkload(WorkloadKind kind) {
    return kind.createWorkload(42, KEY_COUNT, 1);
  }

  private static int findFirstKey(ModeledWorkload workload, int tenant) {
    return IntStream.range(0, KEY_COUNT)
        .filter(key -> workload.getTenant(key) == tenant)
        .findFirst()
        .orElseThrow();
  }

  private static byte[] createPayload(ModeledWorkload workload, int key, int ordinal) {
    byte[] payload = new byte[workload.getMaxPayloadSize()];
    workload.writePayload(key, ordinal, 1_000L + ordinal, payload);
    return payload;
  }

  private static InstanceModel createPreloadedModel(
      ModeledWorkload workload, int key, int moduleIndex) {
    InstanceModel model = workload.createModel(key, moduleIndex);
    model.apply(createPayload(workload, key, 0));
    return model;
  }

  private static long countChangedBytes(ModeledWorkload workload, int key) {
    InstanceModel model = createPreloadedModel(workload, key, 0);
    byte[] before = model.getState().clone();
    model.apply(createPayload(workload, key, 1));
    byte[] after = model.getState();
    return IntStream.range(0, after.length).filter(index -> before[index] != after[index]).count();
  }

  private static int[] countMessagesByKey(ModeledWorkload workload, int messageCount) {
    int[] counts = new int[KEY_COUNT];
    for (int remainder = 0; remainder < 3; remainder++) {
      int[] keys = IntStream.iterate(remainder, key -> key < KEY_COUNT, key -> key + 3).toArray();
      KeySelector selector = workload.createKeySelector(keys);
      for (int index = 0; index < messageCount * selector.getTrafficShare(); index++) {
        counts[keys[selector.selectIndex()]]++;
      }
    }
    return counts;
  }

  private static void assertIncompressible(List<byte[]> blocks) throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var deflater = new DeflaterOutputStream(compressed)) {
      for (byte[] block : blocks) {
        deflater.write(block);
      }
    }
    assertThat(compressed.size())
        .isGreaterThan(blocks.stream().mapToInt(block -> block.length).sum());
  }

  @ParameterizedTest
  @EnumSource(
      names = {"BURST", "PIPELINE", "TENANTS", "TIMERS"},
      mode = EnumSource.Mode.EXCLUDE)
  void modelMatchesGuestIncludingBacklog(WorkloadKind kind) throws Exception {
    ModeledWorkload workload = createWorkload(kind);
    List<Integer> ordinals = new ArrayList<>(IntStream.range(0, 4_000).boxed().toList());
    Collections.reverse(ordinals.subList(500, 1_000));
    for (int tenant = 0; tenant < Math.min(6, workload.getTenantCount()); tenant++) {
      int key = findFirstKey(workload, tenant);
      for (int module = 0; module < workload.getModuleNames().size(); module++) {
        var guest = new SandboxInstance(workload.createModule(tenant, module));
        InstanceModel model = workload.createModel(key, module);
        List<byte[]> expectedOutputs = new ArrayList<>();
        for (int ordinal : ordinals) {
          byte[] payload = createPayload(workload, key, ordinal);
          guest.send(payload);
          byte[] output = model.apply(payload);
          if (output != null) {
            assertThat(GuestMath.getSendTime(output)).isEqualTo(1_000L + ordinal);
            expectedOutputs.add(output);
          }
        }
        assertThat(guest.getState()).isEqualTo(model.getState());
        assertThat(guest.outputs).isNotEmpty().containsExactlyElementsOf(expectedOutputs);
      }
    }
  }

  @Test
  void fleetCallbacksExecuteAboutOneThousandInstructions() {
    ModeledWorkload workload = createWorkload(WorkloadKind.FLEET);
    for (int tenant = 0; tenant < 3; tenant++) {
      int key = findFirstKey(workload, tenant);
      var counter = new InstructionCounter(workload.createModule(tenant, 0));
      counter.countInstructions(createPayload(workload, key, 0));
      long total =
          IntStream.rangeClosed(1, 200)
              .mapToLong(
                  ordinal -> counter.countInstructions(createPayload(workload, key, ordinal)))
              .sum();
      assertThat(total / 200).isBetween(850L, 1_150L);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"FLEET", "FANOUT", "ZIPF"})
  void onePercentOfMessagesAlert(WorkloadKind kind) {
    ModeledWorkload workload = createWorkload(kind);
    int alertCount = 0;
    for (int key = 0; key < KEY_COUNT; key++) {
      for (int module = 0; module < workload.getModuleNames().size(); module++) {
        InstanceModel model = createPreloadedModel(workload, key, module);
        // The fuel detector needs three reports to learn the level, and three to confirm a theft.
        for (int ordinal = 1; ordinal < 10; ordinal++) {
          boolean hasAlert = model.apply(createPayload(workload, key, ordinal)) != null;
          alertCount += hasAlert && ordinal >= 5 ? 1 : 0;
        }
      }
    }
    assertThat(alertCount).isCloseTo(KEY_COUNT * 5 / 100, withinPercentage(8));
  }

  @ParameterizedTest
  @EnumSource(names = {"FLEET", "ZIPF"})
  void payloadsAndStatesAreIncompressibleAndChangeBy32Bytes(WorkloadKind kind) throws Exception {
    ModeledWorkload workload = createWorkload(kind);
    assertIncompressible(
        IntStream.range(0, 500).mapToObj(n -> createPayload(workload, n % 5, n)).toList());
    assertIncompressible(
        IntStream.range(0, 500)
            .mapToObj(key -> createPreloadedModel(workload, key, 0).getState())
            .toList());
    assertThat(IntStream.range(0, 500).mapToLong(key -> countChangedBytes(workload, key)))
        .allMatch(count -> count >= 28 && count <= 32);
  }

  @Test
  void rewriteChangesTheWholeState() {
    ModeledWorkload workload = createWorkload(WorkloadKind.REWRITE);
    for (int key = 0; key < 500; key++) {
      int size = createPreloadedModel(workload, key, 0).getState().length;
      assertThat(countChangedBytes(workload, key)).isGreaterThanOrEqualTo(size - 4);
    }
  }

  @Test
  void fleetHasTheStateSizeMix() {
    ModeledWorkload workload = createWorkload(WorkloadKind.FLEET);
    Map<Integer, Long> counts =
        IntStream.range(0, KEY_COUNT)
            .mapToObj(key -> createPreloadedModel(workload, key, 0).getState().length)
            .collect(groupingBy(size -> size, counting()));
    assertThat(counts).containsOnlyKeys(64, 4_096, 65_536);
    assertThat(counts.get(4_096)).isCloseTo(KEY_COUNT * 9 / 100L, withinPercentage(5));
    assertThat(counts.get(65_536)).isCloseTo(KEY_COUNT / 100L, withinPercentage(15));
  }

  @Test
  void fleetHasUnevenTenantsWithDistinctModules() {
    ModeledWorkload workload = createWorkload(WorkloadKind.FLEET);
    Map<Integer, Long> sizes =
        IntStream.range(0, KEY_COUNT).boxed().collect(groupingBy(workload::getTenant, counting()));
    assertThat(sizes).hasSize(3_000);
    assertThat(sizes.get(0)).isGreaterThan(1_000 * sizes.get(2_999));
    assertThat(
            sizes.keySet().stream()
                .map(t -> HexFormat.of().formatHex(workload.createModule(t, 0)))
                .distinct()
                .count())
        .isEqualTo(3_000);
  }

  @Test
  void busiestFleetKeysSendOneFifthAndTheRestReportEvenly() {
    int[] counts = countMessagesByKey(createWorkload(WorkloadKind.FLEET), 1_000_000);
    Arrays.sort(counts);
    int regularCount = KEY_COUNT - KEY_COUNT / 1_000;
    assertThat(Arrays.stream(counts, regularCount, KEY_COUNT).sum())
        .isCloseTo(200_000, withinPercentage(0.1));
    assertThat(counts[regularCount - 1] - counts[0]).isLessThanOrEqualTo(1);
  }

  @Test
  void zipfKeysFollowTheExponent() {
    int[] counts = countMessagesByKey(createWorkload(WorkloadKind.ZIPF), 4_000_000);
    double totalWeight =
        IntStream.rangeClosed(1, KEY_COUNT).mapToDouble(n -> Math.pow(n, -0.99)).sum();
    for (int rank : new int[] {1, 2, 3, 10, 50}) {
      assertThat((double) counts[rank - 1])
          .isCloseTo(4_000_000 * Math.pow(rank, -0.99) / totalWeight, withinPercentage(4));
    }
  }
}
