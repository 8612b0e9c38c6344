package dev.pawl.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.Admin;
import dev.pawl.client.ConsumerOptions;
import dev.pawl.client.Cursor;
import dev.pawl.client.OutputConsumer;
import dev.pawl.client.PawlClient;
import dev.pawl.client.Producer;
import dev.pawl.client.SendResult;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.OpenMarks;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.sandbox.api.InvalidModuleException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A tenant with one of each kind of object, which a test can replace and describe. */
final class TenantFixture {
  static final String STREAM = "s";
  static final String MODULE = "m";
  static final String SUBSCRIPTION = "alerts";
  static final String SOURCE = "feed";
  static final String KEY = "key-0";

  final PawlClient client;
  final Admin admin;
  final String name;
  int streamId;

  TenantFixture(PawlClient client, String name) {
    this.client = client;
    this.name = name;
    admin = client.getAdmin();
    admin.createTenant(name);
    createStream();
  }

  /**
   * Returns a module that counts messages in its state's size and emits an output for each. It
   * traps on a payload of 1 byte, and forwards one of 2 bytes to the stream {@code next}.
   */
  static byte[] compileModule(String extraFunction) {
    String wat =
        """
        (module
          (import "pawl" "input_size" (func $input_size (result i32)))
          (import "pawl" "state_size" (func $state_size (result i32)))
          (import "pawl" "state_resize" (func $state_resize (param i32)))
          (import "pawl" "emit" (func $emit (param i32 i32)))
          (import "pawl" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
          (memory (export "memory") 1)
          (data (i32.const 0) "next")
          (func (export "on_message")
            (if (i32.eq (call $input_size) (i32.const 1)) (then (unreachable)))
            (if (i32.eq (call $input_size) (i32.const 2))
              (then (call $send (i32.const 0) (i32.const 4) (i32.const 0) (i32.const 1)
                (i32.const 0) (i32.const 0))))
            (call $state_resize (i32.add (call $state_size) (i32.const 1)))
            (call $emit (i32.const 0) (i32.const 4)))
          %s)
        """
            .formatted(extraFunction);
    try {
      return WatCompiler.compile(wat);
    } catch (InvalidModuleException e) {
      throw new AssertionError(e);
    }
  }

  void replaceTenant() {
    admin.removeTenant(name, /* discardsUnread= */ true);
    admin.createTenant(name);
    createStream();
  }

  void removeStream() {
    admin.removeStream(name, STREAM, false, /* discardsUnread= */ true);
  }

  void replaceStream() {
    removeStream();
    createStream();
  }

  void removeModule() {
    admin.removeModule(name, STREAM, MODULE);
  }

  void replaceModule() {
    removeModule();
    createModule();
  }

  void replaceInstance() {
    admin.changeInstance(name, STREAM, MODULE, KEY, Change.DELETE, null);
    sendMessage(KEY, 0);
  }

  void replaceSubscriptions() {
    for (String subscription : List.of(SUBSCRIPTION, Subscription.DEFAULT_NAME)) {
      admin.deleteSubscription(streamId, subscription);
      admin.createSubscription(streamId, subscription, false);
    }
  }

  void replaceSource() {
    admin.deleteSource(name, STREAM, SOURCE);
    openSource(client);
  }

  void openSource(PawlClient caller) {
    try (Producer producer = caller.createProducer()) {
      producer.openSource(streamId, SOURCE);
    }
  }

  void startRollout() {
    admin.startRollout(name, STREAM, MODULE, compileModule("(func)"), 1);
  }

  void sendMessage(String key, int payloadBytes) {
    try (Producer producer = client.createProducer()) {
      assertThat(producer.createSource(streamId).send(key, new byte[payloadBytes]).join())
          .matches(SendResult::isAcknowledged);
    }
  }

  Cursor readOutputs(String subscription) {
    try (OutputConsumer consumer =
        client.createConsumer(
            ConsumerOptions.of(streamId).withSubscription(subscription).withStopAtEnd(true))) {
      while (!consumer.isAtEnd()) {
        consumer.poll(Duration.ofSeconds(1));
      }
      return consumer.getCursor();
    }
  }

  /** Returns values that differ after any effect on the tenant. */
  List<Object> describeObjects() {
    List<Object> values = new ArrayList<>(List.of(admin.getTenant(name), admin.listTokens(name)));
    for (StreamDefinition stream : admin.listStreams(name)) {
      values.addAll(List.of(stream.id(), stream.modules(), stream.subscriptions()));
      for (ModuleDefinition module : stream.modules()) {
        admin.forEachInstance(
            name,
            stream.name(),
            module.name(),
            instance ->
                values.add(
                    List.of(instance.key(), instance.generation(), instance.state().length)));
      }
      admin
          .describeSubscriptions(stream.id())
          .forEach(status -> values.add(status.lag().pendingCount() + " " + status.webhookUrl()));
      admin.forEachDeadLetter(name, stream.name(), letter -> values.add(letter.getId()));
      client
          .callPartitions(new OpenMarks(stream.id(), Sources.getNamedId(SOURCE), 1, null))
          .join()
          .forEach(marks -> values.add(marks.highestEpoch()));
    }
    return values;
  }

  private void createStream() {
    createModule();
    admin.createSubscription(streamId, SUBSCRIPTION, false);
    openSource(client);
  }

  private void createModule() {
    admin.deployModule(name, STREAM, MODULE, compileModule(""), false);
    streamId = client.findStream(name, STREAM).id();
    StreamRouting routing = client.getStreamRouting(streamId);
    Set<Integer> partitions = new HashSet<>();
    for (int index = 0; partitions.size() < routing.slices().countSlices(); index++) {
      String key = "key-" + index;
      if (partitions.add(routing.getPartition(key))) {
        sendMessage(key, 0);
      }
    }
    sendMessage(KEY, 1);
  }
}
