package dev.pawl.bench.tenants;

import static dev.pawl.bench.workload.GuestMath.getRandom;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One stream of a {@link TenantsWorkload}. Only the modules' variants depend on the seed, so every
 * seed gives each rule the same share of the traffic.
 *
 * @param trafficShare of all messages
 * @param modules all in one language
 */
record StreamPlan(int tenant, double trafficShare, List<RuleVariant> modules) {
  static final int MAX_DISTINCT_MODULE_COUNT = 50_000;

  /** Tenant 0 has several streams, so that no one rule decides the result. */
  private static final int MAX_LARGEST_TENANT_STREAM_COUNT = 24;

  private static final double LARGEST_TENANT_SHARE = 1.0 / 3;

  /** The share of every other tenant N is proportional to 1 / (N + this). */
  private static final int RANK_OFFSET = 9;

  private static final double SCRIPT_SHARE = 0.7;
  private static final double GO_SHARE = 0.03;

  /** A Go module has 4 MB, so beside other languages only the larger streams have one. */
  private static final int MAX_GO_STREAM_INDEX = 300;

  /** The module counts of consecutive streams. */
  private static final List<Integer> MODULE_COUNTS = List.of(1, 1, 2, 1, 1, 1, 1, 3, 1, 1);

  /** Returns at most {@code maxStreamCount} streams, in the order of their tenants. */
  static List<StreamPlan> createAll(
      long seed, int tenantCount, int maxStreamCount, List<Rule> rules) {
    int largestStreamCount =
        Math.clamp(
            maxStreamCount - (tenantCount - 1),
            1,
            Math.min(2 * rules.size(), MAX_LARGEST_TENANT_STREAM_COUNT));
    double largestShare = tenantCount == 1 ? 1 : LARGEST_TENANT_SHARE;
    double totalWeight = IntStream.range(1, tenantCount).mapToDouble(StreamPlan::getWeight).sum();
    var assigner = new Assigner(seed, rules);
    for (int count = 0; count < largestStreamCount; count++) {
      assigner.addStream(0, largestShare / largestStreamCount);
    }
    for (int tenant = 1; tenant < tenantCount; tenant++) {
      assigner.addStream(tenant, (1 - largestShare) * getWeight(tenant) / totalWeight);
    }
    return List.copyOf(assigner.streams);
  }

  private static double getWeight(int tenant) {
    return 1.0 / (tenant + RANK_OFFSET);
  }

  /** Returns the sections that the stream's rules need. */
  int getSectionMask() {
    return modules.stream()
        .mapToInt(module -> module.rule().getSectionMask())
        .reduce(0, (first, second) -> first | second);
  }

  /** Gives each stream the language, and then the rules, that are furthest below their share. */
  private static final class Assigner {
    final List<StreamPlan> streams = new ArrayList<>();
    private final double[] trafficByLanguage = new double[Language.values().length];
    private final double[] trafficByRule = new double[Rule.values().length];
    private final long seed;
    private final List<Rule> rules;
    private final List<Language> languages;
    private int distinctModuleCount;
    private int nextCopiedIndex = MAX_GO_STREAM_INDEX;

    Assigner(long seed, List<Rule> rules) {
      this.seed = seed;
      this.rules = rules;
      languages = rules.stream().map(Rule::getLanguage).distinct().toList();
    }

    void addStream(int tenant, double trafficShare) {
      List<RuleVariant> modules =
          distinctModuleCount < MAX_DISTINCT_MODULE_COUNT
              ? createModules(trafficShare)
              : streams.get(nextCopiedIndex++).modules;
      streams.add(new StreamPlan(tenant, trafficShare, modules));
    }

    private List<RuleVariant> createModules(double trafficShare) {
      Language language = chooseLanguage(trafficShare);
      trafficByLanguage[language.ordinal()] += trafficShare;
      int moduleCount = MODULE_COUNTS.get(streams.size() % MODULE_COUNTS.size());
      List<RuleVariant> modules = new ArrayList<>();
      while (modules.size() < moduleCount && distinctModuleCount < MAX_DISTINCT_MODULE_COUNT) {
        Rule rule =
            rules.stream()
                .filter(candidate -> candidate.getLanguage() == language)
                .min(Comparator.comparingDouble(candidate -> trafficByRule[candidate.ordinal()]))
                .orElseThrow();
        trafficByRule[rule.ordinal()] += trafficShare;
        modules.add(new RuleVariant(rule, getRandom(seed, distinctModuleCount++)));
      }
      return List.copyOf(modules);
    }

    private Language chooseLanguage(double trafficShare) {
      double scriptTraffic = trafficByLanguage[Language.JAVASCRIPT.ordinal()] + trafficShare / 2;
      double rustTraffic = trafficByLanguage[Language.RUST.ordinal()];
      double goTraffic = trafficByLanguage[Language.GO.ordinal()];
      double totalTraffic = scriptTraffic + rustTraffic + goTraffic + trafficShare / 2;
      if (languages.size() == 1 || scriptTraffic < SCRIPT_SHARE * totalTraffic) {
        return languages.getFirst();
      }
      boolean canBeGo = languages.contains(Language.GO) && streams.size() < MAX_GO_STREAM_INDEX;
      return canBeGo && goTraffic < GO_SHARE * totalTraffic ? Language.GO : Language.RUST;
    }
  }
}
