package dev.pawl.verify.simulation.probes;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.SendResults;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.driver.Waiter;
import dev.pawl.verify.simulation.model.GuestInput;
import dev.pawl.verify.simulation.model.GuestVersion;
import dev.pawl.verify.simulation.model.Message;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A stream of a probe's own tenant. */
final class ProbeStream {
  private final Client client;
  private final Waiter waiter;
  private final int id;
  private final StreamRouting routing;

  /** Runs the simulation until a tenant, a stream and a module with this {@code name} exist. */
  ProbeStream(Client client, Waiter waiter, String name) {
    this(client, waiter, name, GuestVersion.FIRST.getWasm());
  }

  ProbeStream(Client client, Waiter waiter, String name, byte[] wasm) {
    this(client, waiter, createTenant(client, waiter, name), name, wasm);
  }

  /** Adds a stream and a module with this {@code name} to an existing tenant. */
  ProbeStream(Client client, Waiter waiter, String tenant, String name, byte[] wasm) {
    this.client = client;
    this.waiter = waiter;
    client.callAndWait(
        Routing.CATALOG_GROUP, new DeployModule(tenant, name, name, wasm, false), waiter);
    StreamDefinition stream =
        client.callAndWait(Routing.CATALOG_GROUP, new DescribeStream(tenant, name), waiter);
    id = stream.id();
    routing =
        StreamRouting.of(
            client.callAndWait(Frames.NO_GROUP, new GetRouting(), waiter).partitioner(), stream);
  }

  private static String createTenant(Client client, Waiter waiter, String name) {
    client.callAndWait(Routing.CATALOG_GROUP, new CreateTenant(name), waiter);
    return name;
  }

  int getId() {
    return id;
  }

  <R extends Record> R callAndWait(int groupId, Request<R> request) {
    return client.callAndWait(groupId, request, waiter);
  }

  /** A source's sequences start at 0, and have no gaps. */
  Message createMessage(int partition, long sourceId, long sequence, GuestInput.Action action) {
    return createMessage(partition, sourceId, sequence, new GuestInput(1, action, 64, 0, 1));
  }

  Message createMessage(int partition, long sourceId, long sequence, GuestInput input) {
    String key =
        Stream.iterate(0, index -> index + 1)
            .map(index -> "probe-" + index)
            .filter(it -> routing.getPartition(it) == partition)
            .findFirst()
            .orElseThrow();
    long previousSequence = sequence == 0 ? Sources.NO_SEQUENCE : sequence - 1;
    return new Message(id, sourceId, partition, previousSequence, sequence, key, input);
  }

  /** Makes one attempt. */
  void sendMessage(
      Message message, long epoch, Runnable onAcknowledged, Consumer<Failure> onRejected) {
    client.send(
        message.partition,
        requestId -> Message.encodeSend(requestId, epoch, List.of(message)),
        new Client.Exchange() {
          @Override
          public boolean onFrame(byte[] frame) {
            SendResults.read(
                frame,
                (_, _, _, rejection) -> {
                  if (rejection == null) {
                    onAcknowledged.run();
                  } else {
                    client.updateLeader(message.partition, rejection);
                    onRejected.accept(rejection);
                  }
                });
            return true;
          }

          @Override
          public void onFailure(Failure failure) {
            onRejected.accept(failure);
          }
        });
  }
}
