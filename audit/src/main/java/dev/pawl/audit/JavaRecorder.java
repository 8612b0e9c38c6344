package dev.pawl.audit;

import dev.pawl.audit.history.Channel;
import dev.pawl.audit.history.History;
import dev.pawl.audit.history.InstanceHistory;
import dev.pawl.audit.history.Outcome;
import dev.pawl.audit.history.Promise;
import dev.pawl.audit.history.SentMessage;
import dev.pawl.audit.history.Step;
import dev.pawl.client.EphemeralSource;
import dev.pawl.client.Message;
import dev.pawl.client.NamedSource;
import dev.pawl.client.Producer;
import dev.pawl.client.ProducerOptions;
import dev.pawl.client.SendResult;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PawlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Sends and consumes through the Java client. Each method runs on a thread of its own. */
final class JavaRecorder {
  /** Shorter than most outages, so that sends also end as rejected or unknown. */
  private static final Duration EPHEMERAL_DELIVERY_TIMEOUT = Duration.ofSeconds(3);

  private static final int MAX_RESENT_ACKNOWLEDGED_COUNT = 2000;

  private final Workload workload;
  private final History history;

  JavaRecorder(Workload workload) {
    this.workload = workload;
    history = workload.history;
  }

  /** Sends each message once, and records whichever outcome it gets. */
  void sendEphemeral(double messagesPerSecond) {
    int sourceId = history.createSourceId();
    Pacer pacer = new Pacer(messagesPerSecond);
    try (Producer producer =
        workload.client.createProducer(
            ProducerOptions.DEFAULT.withDeliveryTimeout(EPHEMERAL_DELIVERY_TIMEOUT))) {
      EphemeralSource source = producer.createSource(workload.streamId);
      while (workload.isWriting) {
        pacer.waitForTurn(1);
        SentMessage message = workload.createMessage(sourceId);
        var _ =
            source
                .send(message.getKey(), message.encodePayload())
                .thenAccept(
                    result -> {
                      recordResult("ephemeral", message, result);
                      if (result.status() == SendStatus.REJECTED) {
                        message.reject();
                      }
                    });
      }
    }
  }

  /** Aborts its producer every few seconds, and resends from before its first pending message. */
  void sendNamed(double messagesPerSecond) {
    int sourceId = history.createSourceId();
    Pacer pacer = new Pacer(messagesPerSecond);
    List<SentMessage> log = new ArrayList<>();
    int confirmedCount = 0;
    while (workload.isWriting || confirmedCount < log.size()) {
      Producer producer = workload.client.createProducer();
      try {
        NamedSource source = producer.openSource(workload.streamId, "source-" + sourceId);
        history.incrementCounter("named.open");
        int firstIndex = confirmedCount - Workload.drawBelow(MAX_RESENT_ACKNOWLEDGED_COUNT);
        log.subList(Math.max(0, firstIndex), log.size()).forEach(old -> sendNamed(source, old));
        long restartTimeNanos = Workload.drawRestartTimeNanos();
        while (workload.isWriting && History.getTimeNanos() < restartTimeNanos) {
          pacer.waitForTurn(1);
          log.add(workload.createMessage(sourceId));
          sendNamed(source, log.getLast());
        }
        if (!workload.isWriting) {
          producer.flush();
        }
      } catch (PawlException e) {
        workload.recordError("named", e);
      } finally {
        producer.abort();
      }
      while (confirmedCount < log.size()
          && log.get(confirmedCount).getOutcome() == Outcome.CONFIRMED) {
        confirmedCount++;
      }
    }
  }

  void consumeOutputs() {
    workload.consumeOutputs(workload.streamId, Channel.JAVA.name(), this::recordOutput);
  }

  private void sendNamed(NamedSource source, SentMessage message) {
    var _ =
        source
            .send(message.id, message.id, Message.of(message.getKey(), message.encodePayload()))
            .thenAccept(result -> recordResult("named", message, result));
  }

  private void recordResult(String operation, SentMessage message, SendResult result) {
    history.incrementCounter(operation + "." + result.status());
    Failure failure = result.failure();
    if (result.isAcknowledged()) {
      message.confirm(History.getTimeNanos());
    } else if (failure != null) {
      workload.recordError(operation, failure.code().name(), failure.message());
    }
  }

  private void recordOutput(Output output) {
    InstanceHistory instance = history.getInstance(output.module(), output.key());
    Step step = Step.decode(output.payload(), output.generation(), History.getTimeNanos());
    instance.steps.add(step);
    history.addDelivery(Channel.JAVA, instance, output.getId(), output.payload());
    if (step.kind() != Step.Kind.MESSAGE) {
      history.incrementCounter("callback." + step.kind());
    }
    if (step.timeMillis() != output.timeMillis()) {
      history.violations.add(Promise.RECORDED_TIME, output + " has another time than " + step);
    }
  }
}
