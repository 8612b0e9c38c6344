package dev.pawl.peer;

import dev.pawl.bench.support.Concurrently;
import dev.pawl.bench.verification.Checker;
import dev.pawl.bench.verification.Verification;
import dev.pawl.bench.workload.Workload;
import dev.pawl.protocol.NodeStatus.ProcessUsage;
import dev.pawl.server.ProcessCounters;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.agrona.IoUtil;

/**
 * Runs a workload of scripts on workerd's Durable Objects, at their maximum rate, and verifies it.
 */
final class WorkerdBenchmark implements AutoCloseable {
  /** Processes wait for each other after about this many batches, which keeps the traffic's mix. */
  private static final int BATCHES_PER_STEP = 10;

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<WorkerdProcess> processes = new CopyOnWriteArrayList<>();
  private final List<WorkerdSender> senders = new ArrayList<>();
  private final Histogram requestMicros = new ConcurrentHistogram(2);
  private final long startNanos = System.nanoTime();
  private final Consumer<String> progress;
  private final Path directory = Files.createTempDirectory("pawl-workerd-");

  /** The cumulative counters at one time. */
  private record Sample(
      long timeNanos, long sentCount, long serverCpuNanos, long clientCpuNanos, long diskBytes) {}

  private WorkerdBenchmark(Consumer<String> progress) throws IOException {
    this.progress = progress;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Throws unless every state and output is the oracle's. */
  static RunResult run(
      Path program,
      Workload workload,
      int processCount,
      Duration warmUp,
      Duration duration,
      Consumer<String> progress)
      throws IOException {
    try (var benchmark = new WorkerdBenchmark(progress)) {
      benchmark.deploy(program, workload, Math.min(processCount, workload.getStreamCount()));
      return benchmark.measureAndVerify(workload, warmUp, duration);
    }
  }

  /** Gives each stream, from the largest on, to the process with the least work. */
  private void deploy(Path program, Workload workload, int processCount) throws IOException {
    reportProgress("starting %d workerd processes".formatted(processCount));
    List<List<Integer>> keysByStream = createLists(workload.getStreamCount());
    for (int key = 0; key < workload.getKeyCount(); key++) {
      keysByStream.get(workload.getStream(key)).add(key);
    }
    List<List<Integer>> streamsByProcess = createLists(processCount);
    double[] loads = new double[processCount];
    for (int stream = 0; stream < keysByStream.size(); stream++) {
      int lightest =
          IntStream.range(0, processCount)
              .reduce((a, b) -> loads[b] < loads[a] ? b : a)
              .orElseThrow();
      streamsByProcess.get(lightest).add(stream);
      int[] keys = keysByStream.get(stream).stream().mapToInt(key -> key).toArray();
      loads[lightest] +=
          workload.createKeySelector(keys).getTrafficShare() * workload.getModuleCount(stream);
    }
    for (List<Integer> streams : streamsByProcess) {
      Path processDirectory = directory.resolve("process-" + processes.size());
      var process = new WorkerdProcess(program, processDirectory, workload, streams);
      processes.add(process);
      int[] keys =
          streams.stream()
              .map(keysByStream::get)
              .flatMap(List::stream)
              .mapToInt(key -> key)
              .toArray();
      senders.add(new WorkerdSender(workload, process, client, keys, requestMicros));
    }
    Concurrently.forEachBlocking(processes, processCount, WorkerdProcess::start);
  }

  private static List<List<Integer>> createLists(int count) {
    return IntStream.range(0, count).<List<Integer>>mapToObj(_ -> new ArrayList<>()).toList();
  }

  private RunResult measureAndVerify(Workload workload, Duration warmUp, Duration duration)
      throws IOException {
    var checker = new Checker(workload, senders.stream().map(WorkerdSender::getHistory).toList());
    reportProgress("preloading %,d keys".formatted(workload.getKeyCount()));
    Concurrently.forEachBlocking(senders, senders.size(), sender -> sender.preload(checker));
    reportProgress(
        "sending for %d s, after a warm-up of %d s"
            .formatted(duration.toSeconds(), warmUp.toSeconds()));
    sendFor(warmUp, checker);
    Sample start = takeSample();
    sendFor(duration, checker);
    Sample end = takeSample();
    long residentBytes =
        processes.stream().mapToLong(each -> each.readUsage().residentBytes()).sum();

    reportProgress("restarting, and verifying all outputs and the states on disk");
    processes.forEach(WorkerdProcess::close);
    Concurrently.forEachBlocking(processes, processes.size(), WorkerdProcess::start);
    Concurrently.forEachBlocking(senders, senders.size(), sender -> sender.readStates(checker));
    Verification verification = checker.finish();
    if (verification.mismatchCount() > 0) {
      throw new IOException(
          "workerd has %,d mismatches: %s"
              .formatted(verification.mismatchCount(), verification.mismatches()));
    }

    reportProgress("checked %,d instances".formatted(verification.instanceCount()));
    double messageCount = (double) (end.sentCount - start.sentCount);
    return new RunResult(
        messageCount * 1e9 / (end.timeNanos - start.timeNanos),
        (end.serverCpuNanos - start.serverCpuNanos) / 1e3 / messageCount,
        (end.clientCpuNanos - start.clientCpuNanos) / 1e3 / messageCount,
        (end.diskBytes - start.diskBytes) / messageCount,
        requestMicros.getValueAtPercentile(99) / 1e3,
        /* missesLimits= */ false,
        verification.instanceCount(),
        verification.outputCount(),
        "%d processes with %,d MiB resident".formatted(processes.size(), residentBytes >> 20));
  }

  private void sendFor(Duration duration, Checker checker) {
    int stepCount = senders.size() * WorkerdSender.BATCH_SIZE * BATCHES_PER_STEP;
    requestMicros.reset();
    for (long endNanos = System.nanoTime() + duration.toNanos(); System.nanoTime() < endNanos; ) {
      Concurrently.forEachBlocking(
          senders, senders.size(), sender -> sender.sendShare(stepCount, checker));
    }
  }

  private void reportProgress(String message) {
    progress.accept("[%5.1f s] %s".formatted((System.nanoTime() - startNanos) / 1e9, message));
  }

  private Sample takeSample() {
    List<ProcessUsage> usages = processes.stream().map(WorkerdProcess::readUsage).toList();
    return new Sample(
        System.nanoTime(),
        senders.stream().mapToLong(WorkerdSender::getSentCount).sum(),
        usages.stream().mapToLong(ProcessUsage::cpuNanos).sum(),
        ProcessCounters.readUsage(ProcessHandle.current()).cpuNanos(),
        usages.stream().mapToLong(ProcessUsage::diskBytesWritten).sum());
  }

  @Override
  public synchronized void close() {
    client.shutdownNow();
    processes.forEach(WorkerdProcess::close);
    IoUtil.delete(directory.toFile(), true);
  }
}
