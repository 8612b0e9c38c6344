package dev.pawl.connectors;

import dev.pawl.server.local.ClusterOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Mixin;

/** The life cycle that the commands of all connectors share. */
abstract class ConnectorRunner implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectorRunner.class);
  private static final int SHUTDOWN_TIMEOUT_SECONDS = 10;

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  private volatile boolean isStopping;

  /** Runs until {@link #isStopping} returns true. */
  abstract void runConnector(ClusterOptions cluster) throws IOException;

  /** Returns the error to log if {@link #runConnector} outlasts the timeout of a stop. */
  abstract String describeUncommittedStop(int timeoutSeconds);

  final boolean isStopping() {
    return isStopping;
  }

  @Override
  public final Integer call() throws IOException {
    CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> requestStop(stopped)));
    try {
      runConnector(cluster);
      stopped.complete(true);
      return 0;
    } finally {
      stopped.complete(false);
    }
  }

  private void requestStop(CompletableFuture<Boolean> stopped) {
    if (stopped.isDone()) {
      return;
    }
    isStopping = true;
    boolean hasCommitted =
        stopped.completeOnTimeout(false, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    if (!hasCommitted) {
      LOG.error("{}", describeUncommittedStop(SHUTDOWN_TIMEOUT_SECONDS));
    }
    if (hasCommitted
        && isHandlingSignal("SIGHUP")
        && !isHandlingSignal("SIGTERM")
        && !isHandlingSignal("SIGINT")) {
      return; // SIGHUP requests no stop, and a supervisor may not restart after status 0.
    }
    // In a shutdown hook, only halt can replace the signal's exit status. That status thus remains
    // only if the signal came before this hook was registered.
    Runtime.getRuntime().halt(hasCommitted ? 0 : 1);
  }

  /** No supported API gives the signal, but the JVM names the thread that runs the hooks for it. */
  private static boolean isHandlingSignal(String signalName) {
    return Thread.getAllStackTraces().keySet().stream()
        .anyMatch(thread -> thread.getName().equals(signalName + " handler"));
  }
}
