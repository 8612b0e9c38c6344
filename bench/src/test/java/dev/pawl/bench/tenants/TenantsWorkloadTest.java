package dev.pawl.bench.tenants;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.pawl.bench.workload.KeySelector;
import dev.pawl.bench.workload.Oracle;
import java.io.IOException;
import java.util.EnumMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks that the traffic has the shape that {@code docs/benchmarks.md} states. */
@Tag("slow")
class TenantsWorkloadTest {
  private static final int KEY_COUNT = 150_000;

  private final TenantsWorkload workload =
      new TenantsWorkload(3, KEY_COUNT, 1, TenantsOptions.DEFAULT);

  private int[] drawKeys(int count) {
    KeySelector selector = workload.createKeySelector(IntStream.range(0, KEY_COUNT).toArray());
    assertThat(selector.getTrafficShare()).isCloseTo(1, within(1e-9));
    return IntStream.generate(selector::selectIndex).limit(count).toArray();
  }

  private static double getShare(int[] keys, IntPredicate condition) {
    return (double) IntStream.of(keys).filter(condition).count() / keys.length;
  }

  private Language getLanguage(int key) {
    return workload.getVariant(workload.getStream(key), 0).rule().getLanguage();
  }

  @Test
  void trafficIsUneven() {
    int[] keys = drawKeys(500_000);
    assertThat(workload.getTenantCount()).isEqualTo(3_000);
    assertThat(getShare(keys, key -> workload.getTenant(key) == 0)).isBetween(0.33, 0.34);
    assertThat(getShare(keys, key -> getLanguage(key) == Language.JAVASCRIPT))
        .isBetween(0.695, 0.705);
    assertThat(getShare(keys, key -> getLanguage(key) == Language.GO)).isBetween(0.015, 0.03);
    assertThat(getShare(keys, key -> workload.getModuleCount(workload.getStream(key)) > 1))
        .isBetween(0.19, 0.21);
    int[] counts = new int[KEY_COUNT];
    IntStream.of(keys).forEach(key -> counts[key]++);
    assertThat(IntStream.of(counts).filter(count -> count > 2_000)).hasSize(10);
  }

  @ParameterizedTest
  @CsvSource({"JAVASCRIPT,", "RUST,", "JAVASCRIPT, NEVER_PROFILED", ", PROFILED"})
  void rulesOfOneLanguageHaveEqualShares(Language language, RuleSet ruleSet) {
    List<Rule> rules = Rule.select(language, ruleSet);
    Map<Rule, Double> shares = new EnumMap<>(Rule.class);
    for (StreamPlan stream : StreamPlan.createAll(1, 3_000, KEY_COUNT, rules)) {
      stream
          .modules()
          .forEach(each -> shares.merge(each.rule(), stream.trafficShare(), Double::sum));
    }
    assertThat(shares.keySet()).containsExactlyElementsOf(rules);
    Map<Language, Double> totals =
        rules.stream().collect(groupingBy(Rule::getLanguage, summingDouble(shares::get)));
    shares.forEach(
        (rule, share) ->
            assertThat(share * Rule.select(rule.getLanguage(), ruleSet).size())
                .isCloseTo(totals.get(rule.getLanguage()), within(0.01)));
  }

  @Test
  void oneMessageInFiveEmits() throws IOException, InterruptedException {
    for (Language language : Language.values()) {
      Oracles.require(language);
    }
    // An instance's first messages, because most keys send few in a run.
    int messagesPerKey = 4;
    int[] keys = IntStream.of(drawKeys(2_000)).sorted().toArray();
    byte[] payload = new byte[workload.getMaxPayloadSize()];
    var outputCount = new AtomicInteger();
    try (Oracle oracle = workload.createOracle()) {
      for (int key : keys) {
        for (int module = 0; module < workload.getModuleCount(workload.getStream(key)); module++) {
          oracle.startInstance(
              key, module, output -> outputCount.addAndGet((int) workload.getSendTime(output)));
          for (int ordinal = 0; ordinal <= messagesPerKey; ordinal++) {
            oracle.apply(
                payload, workload.writePayload(key, ordinal, Math.min(ordinal, 1), payload));
          }
          oracle.finishInstance();
        }
      }
    }
    assertThat(outputCount.doubleValue() / keys.length / messagesPerKey).isBetween(0.18, 0.22);
  }

  @Test
  void reportsAreJsonOf300To900Bytes() throws IOException {
    var json = new ObjectMapper();
    var sizes = new IntSummaryStatistics();
    for (int seed = 0; seed < 20_000; seed++) {
      int ordinal = seed % 3 == 0 ? Integer.MAX_VALUE - seed : seed % 50;
      byte[] report = ReportWriter.createReport(seed, ordinal, seed % 2 == 0 ? 0 : -1);
      assertThat(json.readTree(report).requiredAt("/position/lat").asDouble()).isBetween(53., 54.);
      sizes.accept(report.length);
    }
    assertThat(sizes.getMin()).isBetween(300, 350);
    assertThat(sizes.getMax()).isBetween(800, 900);
  }

  @Test
  void manyTenantsShareFiftyThousandModules() {
    var large = new TenantsWorkload(3, 3_850_000, 1, new TenantsOptions(100_000, null, null));
    List<RuleVariant> modules =
        IntStream.range(0, large.getTenantCount())
            .boxed()
            .flatMap(tenant -> large.listStreams(tenant).stream())
            .flatMap(
                stream ->
                    IntStream.range(0, large.getModuleCount(stream))
                        .mapToObj(index -> large.getVariant(stream, index)))
            .toList();
    assertThat(large.getTenantCount()).isEqualTo(100_000);
    assertThat(modules.stream().distinct().count()).isEqualTo(50_000);
    assertThat(modules.stream().filter(module -> module.rule() == Rule.STOPS).count())
        .isLessThan(30);
    assertThat(
            IntStream.range(0, large.getKeyCount())
                .map(key -> large.getModuleCount(large.getStream(key)))
                .sum())
        .isBetween(4_900_000, 5_100_000);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "2, 2", "25, 24", "100, 1", "100, 100", "1000, 7"})
  void everyStreamHasKeys(int keyCount, int tenantCount) {
    var small = new TenantsWorkload(3, keyCount, 1, new TenantsOptions(tenantCount, null, null));
    assertThat(IntStream.range(0, keyCount).map(small::getStream).distinct())
        .containsExactlyElementsOf(
            IntStream.range(0, tenantCount)
                .boxed()
                .flatMap(tenant -> small.listStreams(tenant).stream())
                .toList());
    assertThat(IntStream.range(0, keyCount).mapToDouble(small::getTrafficShare).sum())
        .isCloseTo(1, within(1e-9));
  }
}
