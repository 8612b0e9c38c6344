package dev.pawl.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.cli.demo.SimulatedFleet.Report;
import dev.pawl.engine.guest.CallbackContext;
import dev.pawl.engine.guest.CallbackContext.LogSink;
import dev.pawl.engine.guest.DetachedInstance;
import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.GuestModule;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Runs one module in this process, and compares the result with a cluster's. Timers are left out,
 * because their deadlines depend on the leader's clock. Not thread-safe.
 */
final class ModuleReplay {
  private final String moduleName;
  private final GuestModule module;
  private final CallbackContext context;
  private final Map<String, DetachedInstance> instancesByKey = new HashMap<>();
  private final Map<String, List<String>> outputsByKey = new HashMap<>();

  ModuleReplay(String moduleName, byte[] wasm) throws InvalidModuleException {
    WasmRuntime runtime = new WasmRuntime();
    this.moduleName = moduleName;
    module = runtime.load(wasm);
    context = new CallbackContext(runtime.createExecutor());
  }

  void apply(Report report) {
    Invocation invocation =
        new Invocation()
            .setMessage(Slice.of(report.key().getBytes(UTF_8)), Slice.of(report.payload()));
    instancesByKey
        .computeIfAbsent(report.key(), _ -> new DetachedInstance(Bytes.EMPTY, Bytes.EMPTY))
        .run(context, module, moduleName, invocation, LogSink.DISCARD)
        .outputs()
        .forEach(payload -> addOutput(outputsByKey, report.key(), payload));
  }

  /**
   * Describes each key whose state or sequence of outputs differs from the replay's.
   *
   * @param instances all instances of this module
   * @param outputs in the order of delivery; those of other modules are ignored
   */
  List<String> findMismatches(List<Instance> instances, List<Output> outputs) {
    HexFormat hex = HexFormat.of();
    Map<String, String> expectedStates = new HashMap<>();
    instancesByKey.forEach(
        (key, instance) -> expectedStates.put(key, hex.formatHex(instance.getState())));
    Map<String, String> actualStates = new HashMap<>();
    instances.forEach(
        instance -> actualStates.put(instance.key(), hex.formatHex(instance.state())));
    Map<String, List<String>> actualOutputs = new HashMap<>();
    outputs.stream()
        .filter(output -> output.module().equals(moduleName))
        .forEach(output -> addOutput(actualOutputs, output.key(), output.payload()));

    List<String> mismatches = new ArrayList<>();
    mismatches.addAll(compareByKey("state", expectedStates, actualStates));
    mismatches.addAll(compareByKey("outputs", outputsByKey, actualOutputs));
    return mismatches;
  }

  private List<String> compareByKey(
      String subject, Map<String, ?> expected, Map<String, ?> actual) {
    Set<String> keys = new TreeSet<>(expected.keySet());
    keys.addAll(actual.keySet());
    return keys.stream()
        .filter(key -> !Objects.equals(expected.get(key), actual.get(key)))
        .map(
            key ->
                "%s of %s/%s: expected %s, found %s"
                    .formatted(subject, moduleName, key, expected.get(key), actual.get(key)))
        .toList();
  }

  private static void addOutput(Map<String, List<String>> outputs, String key, byte[] payload) {
    outputs.computeIfAbsent(key, _ -> new ArrayList<>()).add(new String(payload, UTF_8));
  }
}
