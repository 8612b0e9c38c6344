package dev.pawl.audit;

import static dev.pawl.audit.Operator.MODULE;
import static dev.pawl.audit.Operator.STREAM;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pawl.audit.HttpApi.Request;
import dev.pawl.audit.StreamModel.Deployment;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.TraceGuest;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Deploys, resets, migrates, rolls back and removes under one stream name, with messages and reads
 * between and during the changes. A removal is in force only once it has a definite answer, so
 * nothing else runs until then.
 */
final class StreamScenario {
  private static final int CHANGE_COUNT = 16;
  private static final int KEY_COUNT = 4;

  /** Bounds the checker's search, which is exponential in the number of unknown operations. */
  private static final int MAX_UNKNOWN_COUNT = 6;

  private final Operator operator;
  private final String tenant;
  private final List<Operation<StreamModel>> operations = new CopyOnWriteArrayList<>();
  private int build;
  private int messageCount;

  /** Whether an earlier deploy, rollback or removal may still apply during a later change. */
  private boolean hasUnknownChange;

  StreamScenario(Operator operator) {
    this.operator = operator;
    tenant = operator.createTenant();
  }

  void run() {
    deployNextBuild(false);
    for (int index = 0; index < CHANGE_COUNT && countUnknown() < MAX_UNKNOWN_COUNT; index++) {
      sendAndRead();
      switch (Workload.drawBelow(13)) {
        case 0, 1 ->
            replaceAfterRemoval(() -> operator.removeStream(tenant), StreamModel::removeStream);
        case 2 ->
            replaceAfterRemoval(() -> operator.removeModule(tenant), StreamModel::removeModule);
        case 3 -> runDuringTraffic(() -> deployNextBuild(true));
        case 4 -> runDuringTraffic(() -> deployBuild(false));
        case 5, 6, 7 -> runDuringTraffic(this::rollBackDeploy);
        case 8 -> runDuringTraffic(this::migrateInstances);
        default -> runDuringTraffic(() -> deployNextBuild(false));
      }
    }
    for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
      readInstance(History.formatKey(keyIndex));
      readOutputs(History.formatKey(keyIndex));
    }
    operator.checkHistory(Promise.STREAM_CHANGES_ARE_TRUE, tenant, StreamModel.ABSENT, operations);
  }

  /** The model explains no conflict, so one that no earlier change can have caused is kept. */
  private void recordChange(Operation<StreamModel> change) {
    if (!hasUnknownChange || change.answer().result() != ErrorCode.GENERATION_MISMATCH) {
      operations.add(change);
    }
    hasUnknownChange |= change.answer().isUnknown();
  }

  private long countUnknown() {
    return operations.stream().filter(operation -> operation.answer().isUnknown()).count();
  }

  private void replaceAfterRemoval(
      Supplier<Answer> removal, Function<Answer, Operation<StreamModel>> toOperation) {
    readOutputs(drawKey());
    List<Answer> answers = Operator.repeatUntilDefinite(removal);
    hasUnknownChange |=
        answers.stream().anyMatch(answer -> answer.result() == Answer.Status.NO_ANSWER);
    operations.addAll(answers.stream().map(toOperation).toList());
    sendAndRead();
    deployNextBuild(false);
  }

  private void runDuringTraffic(Runnable change) {
    CompletableFuture<?> traffic =
        CompletableFuture.runAsync(this::sendAndRead, Thread::startVirtualThread);
    change.run();
    traffic.join();
  }

  private void sendAndRead() {
    sendMessage(drawKey());
    sendMessage(drawKey());
    readInstance(drawKey());
  }

  /** Half of the builds export {@code on_upgrade}. */
  private void deployNextBuild(boolean resetsState) {
    build += 1 + Workload.drawBelow(2);
    deployBuild(resetsState);
  }

  private void deployBuild(boolean resetsState) {
    byte[] wasm = TraceGuest.getBinary(build);
    Answer answer =
        operator.callJavaOrHttp(
            resetsState ? "deploy_reset" : "deploy",
            client ->
                decodeDeployment(
                    client.getAdmin().deployVersion(tenant, STREAM, MODULE, wasm, resetsState)),
            new Request(
                "PUT", Operator.getModulePath(tenant) + "?reset_state=" + resetsState, wasm),
            StreamScenario::parseDeployment);
    recordChange(StreamModel.deployBuild(build, resetsState, answer));
  }

  private void migrateInstances() {
    Answer answer =
        operator.callJavaOrHttp(
            "migrate",
            client -> {
              client.getAdmin().migrateInstances(tenant, STREAM, MODULE);
              return Answer.Status.DONE;
            },
            new Request("POST", Operator.getModulePath(tenant) + "/migrate"),
            _ -> Answer.Status.DONE);
    for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
      operations.add(StreamModel.migrateInstance(History.formatKey(keyIndex), answer));
    }
  }

  private void rollBackDeploy() {
    Answer answer =
        operator.callJavaOrHttp(
            "roll_back",
            client -> decodeDeployment(client.getAdmin().restoreVersion(tenant, STREAM, MODULE, 0)),
            new Request("POST", Operator.getModulePath(tenant) + "/rollback"),
            StreamScenario::parseDeployment);
    recordChange(StreamModel.rollBackDeploy(answer));
  }

  private void sendMessage(String key) {
    int messageId = ++messageCount;
    byte[] payload = TraceGuest.encodeMessage(messageId);
    Answer answer =
        operator.callJavaOrHttp(
            "send",
            client ->
                Operator.sendMessage(
                    operator.producer, client.findStream(tenant, STREAM).id(), key, payload),
            Operator.createSendRequest(tenant, key, payload),
            _ -> Answer.Status.DONE);
    operations.add(StreamModel.sendMessage(key, messageId, answer));
  }

  private void readInstance(String key) {
    Answer answer =
        operator.callJavaOrHttp(
            "read",
            client ->
                TraceGuest.decodeTrace(
                    client.getAdmin().getInstance(tenant, STREAM, MODULE, key).state()),
            new Request("GET", Operator.getModulePath(tenant) + "/instances/" + key),
            body ->
                TraceGuest.decodeTrace(
                    Base64.getDecoder().decode(body.path("state_base64").asText())));
    operations.add(StreamModel.readInstance(key, answer));
  }

  private void readOutputs(String key) {
    Answer answer = operator.callJava("read_outputs", client -> collectOutputs(client, key));
    operations.add(StreamModel.readOutputs(key, answer));
  }

  private List<TraceGuest.Entry> collectOutputs(PawlClient client, String key) {
    ConsumerOptions options =
        ConsumerOptions.of(client.findStream(tenant, STREAM).id()).withStopAtEnd(true);
    List<TraceGuest.Entry> entries = new ArrayList<>();
    try (OutputConsumer consumer = client.createConsumer(options)) {
      while (!consumer.isAtEnd()) {
        consumer.poll(Duration.ofMillis(100)).stream()
            .filter(output -> output.key().equals(key))
            .forEach(output -> entries.addAll(TraceGuest.decodeTrace(output.payload())));
      }
    }
    return entries;
  }

  private static String drawKey() {
    return History.formatKey(Workload.drawBelow(KEY_COUNT));
  }

  private static Deployment decodeDeployment(CatalogRequest.Deployment deployment) {
    ModuleDefinition.Version version = deployment.module().getCurrentVersion();
    return new Deployment(
        version.number(), TraceGuest.findBuild(version.sha256()), deployment.isChanged());
  }

  private static Deployment parseDeployment(JsonNode body) {
    return new Deployment(
        body.path("version").asInt(),
        TraceGuest.findBuild(body.path("sha256").asText()),
        body.path("changed").asBoolean());
  }
}
