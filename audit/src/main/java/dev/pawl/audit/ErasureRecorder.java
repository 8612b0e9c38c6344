package dev.pawl.audit;

import static dev.pawl.audit.PipelineRecorder.FIRST_STREAM;
import static dev.pawl.audit.PipelineRecorder.MODULE;

import dev.pawl.audit.history.Promise;
import dev.pawl.client.Admin;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.Message;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.Producer;
import dev.pawl.client.SendResult;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PawlException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/** Writes pairs of keys to a stream of its own, and erases one of each. One thread calls it. */
final class ErasureRecorder {
  private static final String STREAM = "drivers";

  private final Workload workload;
  private final Admin admin;
  private final int streamId;
  private final Set<String> keptKeys = new HashSet<>();
  private final Set<String> erasedKeys = new HashSet<>();
  private int pairCount;

  ErasureRecorder(Workload workload) {
    this.workload = workload;
    admin = workload.client.getAdmin();
    streamId = PipelineRecorder.deployRelay(workload, STREAM);
  }

  void eraseKey() {
    String erasedKey = "erased" + ++pairCount;
    String keptKey = "kept" + pairCount;
    try (Producer producer = workload.client.createProducer()) {
      sendMessage(producer, erasedKey);
      sendMessage(producer, keptKey);
      keptKeys.add(keptKey);
      admin.eraseKey(workload.tenant, STREAM, erasedKey);
      erasedKeys.add(erasedKey);
      if (sendMessage(producer, erasedKey) != SendStatus.DUPLICATE) {
        workload.history.violations.add(
            Promise.ERASURE_IS_EXACT, "a resend applied to " + erasedKey);
      }
      checkKeys("instances", listInstanceKeys());
      checkKeys("outputs", listOutputKeys());
      // The pipeline lacks this key, so its outputs and outboxes must pass the sweep unchanged.
      admin.eraseKey(workload.tenant, FIRST_STREAM, erasedKey);
      workload.history.incrementCounter("erasure.CONFIRMED");
    } catch (PawlException e) {
      workload.recordError("erasure", e);
    }
  }

  private SendStatus sendMessage(Producer producer, String key) {
    SendResult result =
        producer.createSequencedSource().send(streamId, 0, Message.of(key, new byte[1])).join();
    Failure failure = result.failure();
    if (failure != null) {
      throw failure.toException();
    }
    return result.status();
  }

  private Set<String> listInstanceKeys() {
    Set<String> keys = new HashSet<>();
    admin.forEachInstance(workload.tenant, STREAM, MODULE, instance -> keys.add(instance.key()));
    return keys;
  }

  private Set<String> listOutputKeys() {
    Set<String> keys = new HashSet<>();
    try (OutputConsumer consumer =
        workload.client.createConsumer(ConsumerOptions.of(streamId).withStopAtEnd(true))) {
      while (!consumer.isAtEnd()) {
        consumer.poll(Duration.ofMillis(100)).forEach(output -> keys.add(output.key()));
      }
    }
    return keys;
  }

  private void checkKeys(String listingName, Set<String> keys) {
    if (!keys.containsAll(keptKeys)) {
      workload.history.violations.add(
          Promise.ERASURE_IS_EXACT, "the " + listingName + " lack a key that was not erased");
    }
    if (!Collections.disjoint(keys, erasedKeys)) {
      workload.history.violations.add(
          Promise.ERASURE_IS_EXACT, "the " + listingName + " have an erased key");
    }
  }
}
