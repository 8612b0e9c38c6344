package dev.pawl.bench.tenants;

import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.tier.TierConfig;
import dev.pawl.sandbox.tier.TieredRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times the sandbox alone on the rules of {@code tenants}; see {@code docs/benchmarks.md}. */
@Command(mixinStandardHelpOptions = true, showDefaultValues = true, sortOptions = false)
public final class RuleBenchmark implements Callable<Integer> {
  private static final int INSTANCES_PER_MODULE = 8;

  @Option(names = "--language")
  private Language language = Language.JAVASCRIPT;

  @Option(names = "--rules", description = "profiled, or never-profiled.")
  private RuleSet ruleSet = RuleSet.PROFILED;

  @Option(names = "--rule", description = "Only this rule.")
  private @Nullable Rule onlyRule;

  @Option(names = "--modules", description = "Distinct modules, drawn uniformly.")
  private int moduleCount = 360;

  @Option(names = "--callbacks", description = "Per round.")
  private int callbackCount = 2_000;

  @Option(names = "--rounds")
  private int roundCount = 7;

  @Option(names = "--level")
  private ExecutionLevel level = ExecutionLevel.CURRENT;

  @Option(names = "--interpreted", description = "Without the native tier.")
  private boolean isInterpreted;

  @Option(names = "--seed")
  private long seed = 1;

  @Option(names = "--export", description = "Only writes each rule's module and messages here.")
  private @Nullable Path exportDirectory;

  private static final class Vehicle {
    final Rule rule;
    final RuleInstance instance;
    final long seed;
    int ordinal;

    Vehicle(Rule rule, GuestModule module, long seed) {
      this.rule = rule;
      this.instance = new RuleInstance(module, "v000000001");
      this.seed = seed;
    }

    byte[] createReport() {
      return ReportWriter.createReport(seed, ordinal++, rule.getSectionMask());
    }
  }

  private static final class Totals {
    final long[] roundNanos;
    final long[] roundCounts;
    long fuel;
    long stateBytes;
    long outputCount;

    Totals(int roundCount) {
      roundNanos = new long[roundCount];
      roundCounts = new long[roundCount];
    }

    void add(int round, long nanos, long callbackFuel, RuleInstance instance) {
      roundNanos[round] += nanos;
      roundCounts[round]++;
      fuel += callbackFuel;
      stateBytes += instance.getStateSize();
      outputCount += instance.getOutputs().size();
    }

    void print(Object name) {
      double[] micros = new double[roundNanos.length];
      Arrays.setAll(micros, round -> roundNanos[round] / 1e3 / roundCounts[round]);
      Arrays.sort(micros);
      double count = Arrays.stream(roundCounts).sum();
      System.out.printf(
          "%-17s %9.1f %9.1f %,10.0f %,11.0f %8.2f%n",
          name,
          micros[micros.length / 2],
          micros[0],
          fuel / count,
          stateBytes / count,
          outputCount / count);
    }
  }

  public static void main(String[] arguments) {
    var commandLine = new CommandLine(new RuleBenchmark());
    System.exit(commandLine.setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Override
  public Integer call() throws InvalidModuleException, IOException {
    List<Rule> rules = onlyRule == null ? Rule.select(language, ruleSet) : List.of(onlyRule);
    if (exportDirectory == null) {
      measure(rules);
    } else {
      export(rules, Files.createDirectories(exportDirectory));
    }
    return 0;
  }

  private void measure(List<Rule> rules) throws InvalidModuleException {
    var tiered =
        isInterpreted
            ? null
            : new TieredRuntime(
                new WasmRuntime(),
                new TierConfig(1L << 30, Set.of(), (_, task) -> task.run(), System::nanoTime));
    GuestRuntime runtime = tiered == null ? new WasmRuntime() : tiered;
    GuestExecutor executor = runtime.createExecutor();
    var random = new SplittableRandom(seed);
    List<Vehicle> vehicles = new ArrayList<>();
    for (int index = 0; index < moduleCount; index++) {
      Rule rule = rules.get(index % rules.size());
      byte[] binary = new RuleVariant(rule, random.nextLong()).createModule();
      GuestModule module = runtime.load(binary, level, new byte[0]);
      runtime.activate(module, index, rule + "-" + index);
      for (int count = 0; count < INSTANCES_PER_MODULE; count++) {
        var vehicle = new Vehicle(rule, module, random.nextLong());
        vehicle.instance.runCallback(executor, vehicle.createReport());
        vehicles.add(vehicle);
      }
    }

    var all = new Totals(roundCount);
    List<Totals> byRule = rules.stream().map(_ -> new Totals(roundCount)).toList();
    for (int index = 0; index < roundCount * callbackCount; index++) {
      Vehicle vehicle = vehicles.get(random.nextInt(vehicles.size()));
      byte[] report = vehicle.createReport();
      long startNanos = System.nanoTime();
      long fuel = vehicle.instance.runCallback(executor, report);
      long nanos = System.nanoTime() - startNanos;
      int round = index / callbackCount;
      all.add(round, nanos, fuel, vehicle.instance);
      byRule.get(rules.indexOf(vehicle.rule)).add(round, nanos, fuel, vehicle.instance);
    }
    System.out.println("per callback      median us   best us       fuel state bytes  outputs");
    rules.forEach(rule -> byRule.get(rules.indexOf(rule)).print(rule));
    all.print("all");
    if (tiered != null) {
      System.out.println(tiered);
    }
  }

  private void export(List<Rule> rules, Path directory) throws IOException {
    for (Rule rule : rules) {
      String extension = rule.getLanguage() == Language.JAVASCRIPT ? ".js" : ".wasm";
      Files.write(directory.resolve(rule + extension), new RuleVariant(rule, seed).createModule());
      try (var messages = Files.newOutputStream(directory.resolve(rule + ".jsonl"))) {
        for (int ordinal = 0; ordinal < callbackCount; ordinal++) {
          messages.write(ReportWriter.createReport(seed, ordinal, rule.getSectionMask()));
          messages.write('\n');
        }
      }
    }
  }
}
