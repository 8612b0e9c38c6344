package dev.pawl.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.pawl.control.validation.TenantExecutor;
import dev.pawl.protocol.time.Clock;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.runner.CrashReports;
import dev.pawl.sandbox.runner.NativePlatform;
import dev.pawl.sandbox.tier.TierConfig;
import dev.pawl.sandbox.tier.TieredRuntime;
import dev.pawl.server.config.NodeConfig;
import dev.pawl.server.config.Resources;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets up a node's native tier, without the modules in whose machine code the node has crashed. */
final class NativeTier {
  private static final Logger LOG = LoggerFactory.getLogger(NativeTier.class);

  /** So many suggest a fault that does not depend on the module, as in a script engine's code. */
  static final int MAX_CRASHED_MODULE_COUNT = 2;

  private NativeTier() {}

  /** Returns null if the node only interprets. */
  static @Nullable TieredRuntime createRuntime(
      NodeConfig config, Clock clock, Executor compilerThreads) {
    Resources resources = config.resources();
    if (!resources.hasNativeTier()) {
      return null;
    }
    Set<Long> crashedModuleIds = new HashSet<>();
    String obstacle = NativePlatform.findObstacle();
    try {
      // The JVM writes to the working directory unless it has the node's options.
      for (Path directory : List.of(config.dataDirectory(), Path.of("").toAbsolutePath())) {
        crashedModuleIds.addAll(readCrashedModuleIds(directory));
      }
    } catch (IOException e) {
      LOG.warn("The JVM's fatal error logs cannot be read: {}", e.toString());
    }
    if (crashedModuleIds.size() > MAX_CRASHED_MODULE_COUNT) {
      obstacle = "the node has crashed in " + crashedModuleIds.size() + " modules";
    }
    if (obstacle != null) {
      LOG.warn("All modules are interpreted, because {}", obstacle);
      return null;
    }
    TenantExecutor compilerQueue = new TenantExecutor(compilerThreads, clock);
    return new TieredRuntime(
        new WasmRuntime(),
        new TierConfig(
            resources.getNativeTierBytes(),
            Set.copyOf(crashedModuleIds),
            compilerQueue::execute,
            clock::getMonotonicNanos));
  }

  /** Renames each log after its module, since a later process may have the same pid. */
  static Set<Long> readCrashedModuleIds(Path directory) throws IOException {
    List<Path> logFiles = new ArrayList<>();
    if (Files.isDirectory(directory)) {
      try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, "hs_err_*.log")) {
        paths.forEach(logFiles::add);
      }
    }
    Set<Long> moduleIds = new HashSet<>();
    for (Path logFile : logFiles) {
      Long moduleId = CrashReports.findModuleId(Files.readString(logFile, ISO_8859_1));
      if (moduleId != null) {
        moduleIds.add(moduleId);
        Path target = directory.resolve("hs_err_module_%016x.log".formatted(moduleId));
        Files.move(logFile, target, StandardCopyOption.REPLACE_EXISTING);
        LOG.error(
            "This node has crashed in a module's machine code, and interprets that module while {} exists",
            target);
      }
    }
    return moduleIds;
  }
}
