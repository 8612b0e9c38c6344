package dev.pawl.control.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.Mutation;
import dev.pawl.control.catalog.Row.BinaryRow;
import dev.pawl.control.validation.ModuleValidator;
import dev.pawl.control.validation.TenantExecutor;
import dev.pawl.protocol.CatalogRequest.RestoreObjects;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.CodeId;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.GuestModule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RestoreAdmissionTest implements ModuleValidator.LoadedModules, Clock {
  private static final int VERSION_COUNT = 500;

  /** The binaries are invalid, so each is charged only its size. */
  private static final int BINARY_BYTES = 100;

  private final List<Failure> refusals = new ArrayList<>();
  private int lookupCount;
  private int measuredCount;

  @Test
  void workIsLinearInTheNumberOfVersions() {
    measureVersions(VERSION_COUNT * BINARY_BYTES);

    assertThat(refusals).isEmpty();
    assertThat(measuredCount).isEqualTo(VERSION_COUNT);
    assertThat(lookupCount).isLessThan(3 * VERSION_COUNT);
  }

  @Test
  void refusalFollowsTheFirstVersionThatDoesNotFit() {
    measureVersions(10 * BINARY_BYTES);

    assertThat(refusals).extracting(Failure::code).containsExactly(ErrorCode.QUOTA_EXCEEDED);
    assertThat(measuredCount).isEqualTo(11);
  }

  private void measureVersions(long poolBytes) {
    List<Version> versions =
        IntStream.rangeClosed(1, VERSION_COUNT)
            .mapToObj(
                number -> new Version(number, "hash-" + number, BINARY_BYTES, 0, 1, 0, 0, 0, false))
            .toList();
    Catalog catalog =
        Catalog.EMPTY.apply(
            versions.stream()
                .map(version -> new BinaryRow(version.sha256(), new byte[BINARY_BYTES]))
                .map(row -> new Mutation(row, false))
                .toList());
    List<ModuleDefinition> modules =
        versions.stream()
            .map(version -> new ModuleDefinition(version.number(), "m", List.of(version)))
            .toList();
    var stream = new StreamDefinition(1, 1, "acme", "s", false, modules, List.of());
    Queue<Runnable> loopTasks = new ArrayDeque<>();
    var validator =
        new ModuleValidator(
            new WasmRuntime(),
            new Pool("module_bytes", poolBytes + ModuleValidator.estimateDefinitionBytes(stream)),
            this,
            new TenantExecutor(Runnable::run, this),
            loopTasks::add);

    new RestoreAdmission(validator)
        .measureModules(
            new RestoreObjects(1, List.of(), List.of(stream), List.of()),
            catalog,
            refusal -> {
              if (refusal != null) {
                refusals.add(refusal);
              }
            });
    for (; !loopTasks.isEmpty(); measuredCount++) {
      loopTasks.remove().run();
    }
  }

  @Override
  public @Nullable GuestModule findTenantModule(int tenantId, CodeId code) {
    return null;
  }

  @Override
  public boolean isCharged(CodeId code) {
    lookupCount++;
    return false;
  }

  @Override
  public Runnable reserveModule(
      int tenantId, CodeId code, ModuleValidator.Source source, GuestModule module) {
    throw new AssertionError("a restore reserves no module");
  }

  @Override
  public void requireRoom(int tenantId, long sizeBytes) {
    throw new AssertionError("a restore checks the whole pool");
  }

  @Override
  public long getMonotonicNanos() {
    return 0;
  }

  @Override
  public long getEpochMillis() {
    return 0;
  }
}
