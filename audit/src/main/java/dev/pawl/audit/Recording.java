package dev.pawl.audit;

import static dev.pawl.audit.Workload.STREAM;

import dev.pawl.audit.history.Channel;
import dev.pawl.audit.history.GuestModel;
import dev.pawl.audit.history.GuestModule;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.Promise;
import dev.pawl.client.Admin;
import dev.pawl.client.ClientOptions;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One run: creates a tenant, and starts and ends the recorders' threads. One thread calls it. */
final class Recording implements AutoCloseable {
  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(3);
  private static final int HTTP_SENDER_COUNT = 8;
  private static final int GATEWAY_COUNT = 8;
  private static final int READER_COUNT = 4;
  private static final int SCENARIO_THREAD_COUNT = 4;

  /** Far above what the workload needs, so that a quota's refusal is a wrong answer. */
  private static final long QUOTA = 1L << 36;

  /**
   * Without {@code kafkaBootstrapServers}, the Kafka connectors are left out, and without {@code
   * backupTarget} the backups.
   */
  record Settings(
      ClientOptions operatorOptions,
      List<URI> httpUrls,
      @Nullable String kafkaBootstrapServers,
      @Nullable String backupTarget,
      String tenant,
      int keyCount,
      int messagesPerSecond,
      Duration deployInterval) {}

  private interface Task {
    void run() throws Exception;
  }

  final History history;
  private final Workload workload;
  private final AdminRecorder admin;
  private final HttpApi httpApi;
  private final HttpRecorder http;
  private final Operator operator;
  private final @Nullable KafkaRecorder kafka;
  private final @Nullable BackupRecorder backups;
  private final List<Thread> writers = new ArrayList<>();
  private final List<Thread> javaConsumers = new ArrayList<>();
  private final Thread httpConsumer;
  private final PipelineRecorder pipeline;

  Recording(Settings settings) throws Exception {
    String kafkaServers = settings.kafkaBootstrapServers();
    history =
        new History(
            settings.keyCount(),
            EnumSet.range(Channel.JAVA, kafkaServers == null ? Channel.HTTP : Channel.KAFKA));
    ClientOptions options = createTenant(settings);
    workload = new Workload(history, PawlClient.connect(options), settings.tenant());
    admin = new AdminRecorder(workload);
    admin.replaceModule();
    httpApi = new HttpApi(settings.httpUrls(), options.caCertificate());
    http = new HttpRecorder(workload, httpApi, options.token());
    operator = new Operator(history, settings.operatorOptions(), httpApi, settings.tenant());
    kafka = kafkaServers == null ? null : new KafkaRecorder(workload, kafkaServers);
    JavaRecorder java = new JavaRecorder(workload);
    pipeline = new PipelineRecorder(workload, httpApi, options.token());
    javaConsumers.add(startThread("java-consumer", java::consumeOutputs));
    javaConsumers.add(startThread("first-stage-consumer", pipeline::consumeFirstStage));
    javaConsumers.add(startThread("second-stage-consumer", pipeline::consumeSecondStage));
    httpConsumer = startThread("http-consumer", http::consumeOutputs);
    double share = settings.messagesPerSecond() / (kafka == null ? 4.0 : 5.0);
    if (kafka != null) {
      KafkaRecorder recorder = kafka;
      startThread("kafka-consumer", recorder::consumeOutputs);
      writers.add(startThread("kafka-producer", () -> recorder.produceRecords(share)));
    }
    writers.add(startThread("ephemeral-source", () -> java.sendEphemeral(share)));
    writers.add(startThread("named-source", () -> java.sendNamed(share)));
    for (int index = 0; index < HTTP_SENDER_COUNT; index++) {
      writers.add(startThread("http-sender", () -> http.sendBatches(share / HTTP_SENDER_COUNT)));
    }
    for (int index = 0; index < GATEWAY_COUNT; index++) {
      writers.add(startThread("gateway", () -> pipeline.sendReports(share / GATEWAY_COUNT)));
    }
    for (int index = 0; index < READER_COUNT; index++) {
      startLoop("java-reader", 5, admin::readInstance);
      startLoop("http-reader", 10, http::readInstance);
      startLoop("changer", 50, admin::changeInstance);
    }
    startLoop("replayer", 200, admin::replayInstance);
    startLoop("deployer", settings.deployInterval().toMillis(), admin::replaceModule);
    startLoop("configurer", settings.deployInterval().toMillis() / 2, pipeline::changeConfig);
    startLoop("rebuilder", 1000, new RebuildRecorder(workload)::rebuildStage);
    startLoop(
        "rollout", settings.deployInterval().toMillis(), new RolloutRecorder(workload)::runRollout);
    startLoop("eraser", 500, new ErasureRecorder(workload)::eraseKey);
    String target = settings.backupTarget();
    backups =
        target == null
            ? null
            : new BackupRecorder(workload, pipeline.checker, settings.operatorOptions(), target);
    if (backups != null) {
      startLoop("backup", settings.deployInterval().toMillis() * 2, backups::createBackup);
    }
    startAdministration();
    writers.add(startThread("lagging-reader", new LaggingReader(workload)::readOutputs));
    WatchdogRecorder watchdog = new WatchdogRecorder(workload, WatchdogRecorder.TIMEOUT);
    writers.add(startThread("watchdog", watchdog::sendReports));
  }

  /** Stops writing, and completes the history. The faults must have ended. */
  void finish() {
    workload.isWriting = false;
    writers.forEach(LockSupport::unpark);
    long deadlineNanos = History.getTimeNanos() + COMPLETION_TIMEOUT.toNanos();
    for (Thread writer : writers) {
      waitUntil(deadlineNanos, writer.getName() + " ends", () -> !writer.isAlive());
    }
    waitUntil(deadlineNanos, "all timers have fired", () -> !admin.hasPendingTimers());
    admin.readFinalStates();
    waitUntil(deadlineNanos, "the pipeline has drained", pipeline.checker::hasAllOutputs);
    workload.isReading = false;
    for (Thread consumer : javaConsumers) {
      waitUntil(deadlineNanos, consumer.getName() + " reaches the end", () -> !consumer.isAlive());
    }
    admin.checkMismatches();
    pipeline.checker.checkCompleteness();
    pipeline.configChecker.checkRejectedChanges();
    for (Channel channel : history.channels) {
      waitUntil(
          deadlineNanos,
          channel + " has delivered every output",
          () -> history.getOutputCount(channel) >= history.getOutputCount(Channel.JAVA));
    }
    if (backups != null) {
      http.close();
      waitUntil(deadlineNanos, "the HTTP consumer ends", () -> !httpConsumer.isAlive());
      backups.checkRestores();
    }
  }

  @Override
  public void close() {
    workload.isWriting = false;
    workload.isReading = false;
    if (kafka != null) {
      kafka.close();
    }
    if (backups != null) {
      backups.close();
    }
    http.close();
    httpApi.close();
    operator.close();
    workload.client.close();
  }

  private void startAdministration() {
    for (int index = 0; index < SCENARIO_THREAD_COUNT; index++) {
      startLoop("stream-scenario", 50, () -> new StreamScenario(operator).run());
      startLoop("access-scenario", 500, () -> new AccessScenario(operator).run());
    }
    startLoop("quota-scenario", 200, () -> new QuotaScenario(operator).run());
    startLoop("subscription-scenario", 200, () -> new SubscriptionScenario(operator).run());
  }

  /** Returns options with the tenant's own token, which a node with an old disk may not know. */
  private ClientOptions createTenant(Settings settings) {
    ClientOptions options = settings.operatorOptions();
    String tenant = settings.tenant();
    try (PawlClient client = PawlClient.connect(options)) {
      Admin operatorAdmin = client.getAdmin();
      operatorAdmin.createTenant(tenant);
      operatorAdmin.setQuotas(
          tenant,
          new Quotas(1_000_000, 1_000_000_000, QUOTA, QUOTA, QUOTA, QUOTA, 1_000_000, 1 << 26));
      operatorAdmin.deployModule(
          tenant, STREAM, GuestModule.STABLE.name(), GuestModel.compile(0), false);
      int streamId = client.findStream(tenant, STREAM).id();
      for (Channel channel : history.channels) {
        operatorAdmin.createSubscription(streamId, channel.name(), channel == Channel.JAVA);
      }
      String token = operatorAdmin.createToken(tenant, Principal.Role.ADMIN).secret();
      return new ClientOptions(
          options.addresses(), token, options.caCertificate(), options.timeout());
    }
  }

  private void startLoop(String name, long delayMillis, Runnable operation) {
    Task loop =
        () -> {
          for (Workload.sleepMillis(delayMillis);
              workload.isWriting;
              Workload.sleepMillis(delayMillis)) {
            operation.run();
          }
        };
    writers.add(startThread(name, loop));
  }

  private Thread startThread(String name, Task task) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .start(
            () -> {
              try {
                task.run();
              } catch (Exception e) {
                history.violations.add(Promise.NO_WRONG_ERROR, name + " stopped with " + e);
              }
            });
  }

  private void waitUntil(long deadlineNanos, String description, BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      if (History.getTimeNanos() > deadlineNanos) {
        history.violations.add(Promise.PROGRESS, "timed out waiting until " + description);
        return;
      }
      Workload.sleepMillis(100);
    }
  }
}
