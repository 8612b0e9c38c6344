package dev.pawl.server;

import dev.pawl.server.config.DnsCache;
import dev.pawl.server.config.NodeConfig;
import dev.pawl.server.config.Resources;
import dev.pawl.server.heap.HeapManager;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node as the whole process, until SIGTERM or a fatal error. */
public final class NodeMain {
  private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);
  private static final int EXIT_FAILURE = 1;

  private static final Duration STOP_TIMEOUT = Duration.ofMillis(14_500);
  private static final Duration ANCHOR_INTERVAL = Duration.ofSeconds(1);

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
    ClockAnchorFile anchorFile =
        new ClockAnchorFile(config.dataDirectory(), ClockAnchorFile.BOOT_ID_FILE);
    JumpFilteringClock clock = SystemClock.createFiltered(anchorFile.readAnchor());
    NodeServer server = new NodeServer(config, clock, NodeMain::haltProcess);
    server.start();
    if (resources.mayPinThreads()) {
      ThreadPinner.startIfSuitable(resources.coreCount(), resources.loopCount() - 1);
    }
    Runtime.getRuntime().addShutdownHook(createShutdownHook(server::stopGracefully, STOP_TIMEOUT));
    while (true) {
      anchorFile.storeAnchor(clock.findAnchor());
      LockSupport.parkNanos(ANCHOR_INTERVAL.toNanos());
    }
  }

  /** The process exits when the hook ends, even if {@code stop} still waits for a hung disk. */
  static Thread createShutdownHook(Runnable stop, Duration timeout) {
    return new Thread(
        () -> {
          try {
            if (!Thread.ofPlatform().name("pawl-stop").daemon().start(stop).join(timeout)) {
              LOG.warn(
                  "The node has not stopped within {} ms, so it exits as in a crash",
                  timeout.toMillis());
            }
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        },
        "pawl-shutdown");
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
