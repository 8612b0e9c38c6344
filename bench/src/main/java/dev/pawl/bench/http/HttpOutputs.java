package dev.pawl.bench.http;

import dev.pawl.bench.measurement.Timeline;
import dev.pawl.bench.measurement.TrafficRecorder;
import dev.pawl.bench.support.Concurrently;
import dev.pawl.bench.verification.Checker;
import dev.pawl.bench.workload.GuestMath;
import dev.pawl.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the {@link HttpWorker}s that share a run's outputs, and passes these to the checker. */
final class HttpOutputs {
  private static final int OPEN_CONCURRENCY = 32;

  /** A commit reaches each partition of its scope, so many workers commit less often. */
  private static final int MAX_COMMITS_PER_SECOND = 50;

  private final List<String> moduleNames;
  private final Checker checker;
  private final List<HttpWorker> workers = new ArrayList<>();
  private volatile @Nullable TrafficRecorder recorder;

  HttpOutputs(
      Workload workload,
      Checker checker,
      List<HttpNodeClient> clients,
      List<HttpWorker.Scope> scopes,
      Supplier<KillSchedule> createKills) {
    moduleNames = workload.getModuleNames();
    this.checker = checker;
    Duration commitInterval =
        Duration.ofSeconds(Math.ceilDiv(scopes.size(), MAX_COMMITS_PER_SECOND));
    for (HttpWorker.Scope scope : scopes) {
      workers.add(
          new HttpWorker(clients, scope, commitInterval, createKills.get(), this::addEvent));
    }
  }

  void openStreams() {
    Concurrently.forEachBlocking(workers, OPEN_CONCURRENCY, HttpWorker::openStream);
  }

  void followStreams(TrafficRecorder recorder, BooleanSupplier isSendingDone) {
    this.recorder = recorder;
    Concurrently.forEachBlocking(
        workers, workers.size(), worker -> worker.followStream(isSendingDone));
  }

  void readRemainders() {
    Concurrently.forEachBlocking(workers, OPEN_CONCURRENCY, HttpWorker::readRemainder);
  }

  long countRepeats() {
    return workers.stream().mapToLong(HttpWorker::getRepeatCount).sum();
  }

  private synchronized void addEvent(HttpNodeClient.Event event) {
    checker.addOutput(moduleNames.indexOf(event.module()), event.key(), event.payloadBase64());
    TrafficRecorder current = recorder;
    if (current != null) {
      current.recordOutput(GuestMath.getSendTime(event.payloadBase64()), Timeline.getNowNanos());
    }
  }
}
