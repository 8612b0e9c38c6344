package dev.pawl.sandbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestExecutor;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.graph.CompilerBudget;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares each tier, under fuel limits and slices that end anywhere, with one slice of the
 * interpreter. {@code -Dpawl.differential.scale=N} runs N times as many seeds, from {@code
 * -Dpawl.differential.seed}.
 */
@Tag("slow")
class TierFuzzTest {
  private static final int SEED_COUNT = 300 * Integer.getInteger("pawl.differential.scale", 1);
  private static final long FIRST_SEED = Long.getLong("pawl.differential.seed", 0);
  private static final int CASES_PER_SEED = 80;
  private static final long MAX_FUEL = 100_000;
  private static final byte[] CONFIG = {1, 2, 3, 4, 5, 6, 7};

  @ParameterizedTest
  @EnumSource
  void randomModulesHaveTheSameOutputsTrapsAndFuel(Tier tier) throws Exception {
    GuestExecutor reference = Tier.INTERPRETER.createExecutor();
    GuestExecutor executor = tier.createExecutor();
    long trapCount = 0;
    long oversizedCount = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      try {
        trapCount += compareCases(reference, executor, seed);
      } catch (CompilerBudget.ExceededException _) {
        oversizedCount++; // A node would interpret the module.
      }
    }
    assertThat(oversizedCount).isLessThanOrEqualTo(SEED_COUNT / 1000);
    if (executor instanceof NativeTestExecutor compiled) {
      assertThat(compiled.getReturnCount()).isGreaterThan(SEED_COUNT * (CASES_PER_SEED / 2L));
      // Deep recursions and addresses that wrap are correct, but slow.
      assertThat(compiled.getNeedlessFallbackCount()).isLessThan(compiled.getReturnCount() / 100);
    }
    assertThat((double) trapCount / SEED_COUNT / CASES_PER_SEED)
        .as("the share of cases that trap")
        .isBetween(0.05, 0.5);
  }

  /** Random modules seldom combine a wrapping address with more constants than have registers. */
  @ParameterizedTest
  @EnumSource
  void addressThatWrapsByALargeOffsetTraps(Tier tier) throws Exception {
    String constants =
        IntStream.range(1, 200)
            .mapToObj("(i32.store (i32.const 0) (i32.const %d))"::formatted)
            .collect(Collectors.joining());
    String function =
        "(func (export \"on_timer\") (param i32) %s (i32.store offset=0x10000 (local.get 0) (i32.const 1)))"
            .formatted(constants);
    GuestModule module = Guests.load(2, function, "");
    GuestExecutor executor = tier.createExecutor();
    assertThat(Outcome.run(executor, module, 0, MAX_FUEL, MAX_FUEL).trapMessage()).isEmpty();
    assertThat(Outcome.run(executor, module, -0x10000, MAX_FUEL, MAX_FUEL).trapMessage())
        .contains("out of bounds");
  }

  /** Random modules seldom select a constant zero, or use a chain's intermediate result again. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(select (i64.const 0) (i64.const 5) (i32.lt_s (local.get 0) (i32.const 1)))",
        "(select (i64.const 5) (i64.const 0) (i32.gt_u (local.get 0) (i32.const 1)))",
        """
        (i64.add
          (i64.reinterpret_f64
            (f64.sub (f64.const 3) (local.tee 2 (f64.div (local.get 1) (local.get 1)))))
          (i64.reinterpret_f64 (local.get 2)))
        """,
        """
        (i64.reinterpret_f64
          (f64.mul (local.tee 2 (f64.div (f64.const 0) (local.get 1))) (local.get 2)))
        """
      })
  void resultsThatPassDirectlyToTheNextInstructionAreTheSame(String expression) throws Exception {
    String function =
        """
        (func (export "on_timer") (param i32) (local f64 f64)
          (local.set 1 (f64.convert_i32_s (local.get 0)))
          (i64.store (i32.const 0) %s)
          (call $emit (i32.const 0) (i32.const 8)))
        """
            .formatted(expression);
    GuestModule module = Guests.load(1, function, "");
    GuestExecutor reference = Tier.INTERPRETER.createExecutor();
    GuestExecutor executor = Tier.NATIVE.createExecutor();
    for (int argument = -1; argument <= 2; argument++) {
      assertThat(Outcome.run(executor, module, argument, MAX_FUEL, MAX_FUEL))
          .isEqualTo(Outcome.run(reference, module, argument, MAX_FUEL, MAX_FUEL));
    }
  }

  /** Returns how many of the module's cases trap. */
  private static int compareCases(GuestExecutor reference, GuestExecutor executor, long seed)
      throws InvalidModuleException {
    int trapCount = 0;
    ExecutionLevel level = seed % 3 == 0 ? ExecutionLevel.INITIALIZER : ExecutionLevel.CURRENT;
    GuestModule module =
        new WasmRuntime().load(new RandomModule(seed).createBinary(), level, CONFIG);
    SplittableRandom random = new SplittableRandom(seed);
    for (int id = 0; id < CASES_PER_SEED; id++) {
      long fuelLimit = MAX_FUEL;
      Outcome expected = Outcome.run(reference, module, id, fuelLimit, fuelLimit);
      trapCount += expected.trapMessage().isEmpty() ? 0 : 1;
      if (id % 8 == 7) {
        fuelLimit = expected.fuelUsed() - random.nextLong(id % 16 == 7 ? 3 : expected.fuelUsed());
        expected = Outcome.run(reference, module, id, fuelLimit, fuelLimit);
      }
      long sliceFuel = random.nextBoolean() ? fuelLimit : random.nextLong(300);
      Outcome actual = Outcome.run(executor, module, id, fuelLimit, sliceFuel);
      if (!actual.equals(expected)) {
        fail(
            "seed %d, id %d, fuelLimit %d, sliceFuel %d: expected %s but got %s",
            seed, id, fuelLimit, sliceFuel, expected, actual);
      }
    }
    return trapCount;
  }
}
