package dev.pawl.server;

import dev.pawl.server.config.DnsCache;
import dev.pawl.server.config.NodeConfig;
import dev.pawl.server.config.Resources;
import dev.pawl.server.heap.HeapManager;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node as the whole process, until SIGTERM or a fatal error. */
public final class NodeMain {
  private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);
  private static final int EXIT_FAILURE = 1;

  private NodeMain() {}

  /** Takes the path of the configuration file. */
  public static void main(String[] arguments) {
    DnsCache.shortenRetention();
    try {
      runNode(NodeConfig.read(Path.of(arguments[0])));
    } catch (IOException | IllegalArgumentException e) {
      LOG.error("The node cannot start: {}", e.getMessage());
      Runtime.getRuntime().halt(EXIT_FAILURE);
    }
  }

  /** Never returns, unless the node cannot start. */
  public static void runNode(NodeConfig config) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler((_, error) -> haltProcess(error));
    Resources resources = config.resources();
    if (!resources.isSmallFootprint()) {
      ClassPreloader.initializeClasses();
    }
    HeapManager.startThreads();
    NodeServer server = new NodeServer(config, SystemClock.createFiltered(), NodeMain::haltProcess);
    server.start();
    if (resources.mayPinThreads()) {
      ThreadPinner.startIfSuitable(resources.coreCount(), resources.loopCount() - 1);
    }
    Runtime.getRuntime().addShutdownHook(new Thread(server::stopGracefully, "pawl-shutdown"));
    while (true) {
      LockSupport.park();
    }
  }

  /** Runs no clean-up, which could write state that is no longer valid. Peers take over. */
  private static void haltProcess(Throwable error) {
    try {
      LOG.error(
          "The node stops after a fatal error. Correct the cause and restart it; it will catch up"
              + " from its peers.",
          error);
    } finally {
      Runtime.getRuntime().halt(EXIT_FAILURE);
    }
  }
}
