package dev.pawl.engine.usage;

import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.runtime.Call;
import dev.pawl.engine.state.OutboxQueue;
import dev.pawl.engine.state.PartitionState;
import dev.pawl.engine.state.memory.Resource;
import dev.pawl.engine.state.rows.StreamState;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.FindUndelivered;
import dev.pawl.protocol.PartitionRequest.PassedOutputs;
import dev.pawl.protocol.PartitionRequest.Undelivered;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.node.Definitions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the outputs, dead letters and forwarded messages that a removal would discard. */
final class UndeliveredSearch {
  private final PartitionState state;
  private final StreamDirectory directory;

  UndeliveredSearch(PartitionState state, StreamDirectory directory) {
    this.state = state;
    this.directory = directory;
  }

  void findUndelivered(Call call, FindUndelivered request) {
    List<Integer> unreadStreamIds = new ArrayList<>();
    List<PassedOutputs> passedOutputs = new ArrayList<>();
    long deadLetterCount = 0;
    for (StreamState stream : state.getStreams().select(request.streamId())) {
      StreamDefinition definition = directory.getDefinitions().findStream(stream.getId());
      if (definition == null || !isInScope(definition, request)) {
        continue;
      }
      deadLetterCount += stream.getUsage().get(Resource.DEAD_LETTERS);
      if (stream.getUsage().get(Resource.BACKLOG_BYTES) == 0) {
        continue;
      }
      Map<Subscription, Long> cursors = collectCursors(stream, definition);
      long cursor = findSelectedCursor(cursors, request);
      if (state.getRetained().mayHaveOutputsAfter(stream.getId(), cursor)) {
        unreadStreamIds.add(stream.getId());
        List<Integer> aheadIds = listSubscriptionsAhead(stream.getId(), cursors, cursor);
        if (!aheadIds.isEmpty()) {
          passedOutputs.add(new PassedOutputs(stream.getId(), aheadIds));
        }
      }
    }
    call.replyAfterConfirmation(
        new Undelivered(unreadStreamIds, countForwarded(request), deadLetterCount, passedOutputs));
  }

  /** Returns the cursor of each subscription that retains the stream's outputs. */
  private Map<Subscription, Long> collectCursors(StreamState stream, StreamDefinition definition) {
    Map<Subscription, Long> cursors = new LinkedHashMap<>();
    for (Subscription subscription : definition.subscriptions()) {
      cursors.put(subscription, stream.getCursor(subscription.id()));
    }
    for (Subscription subscription : directory.getDefinitions().getClusterSubscriptions()) {
      cursors.put(subscription, state.getStreams().getAllStreams().getCursor(subscription.id()));
    }
    return cursors;
  }

  /** Returns {@link Long#MAX_VALUE} if the request selects none of the subscriptions. */
  private long findSelectedCursor(Map<Subscription, Long> cursors, FindUndelivered request) {
    // A subscription that this node's catalog lacks has committed nothing.
    boolean isNamed = request.subscriptionId() != PartitionRequest.UNCHECKED;
    return cursors.entrySet().stream()
        .filter(entry -> isSelected(entry.getKey(), request))
        .mapToLong(Map.Entry::getValue)
        .min()
        .orElse(isNamed ? 0 : Long.MAX_VALUE);
  }

  private boolean isSelected(Subscription subscription, FindUndelivered request) {
    if (request.selectsDefault()) {
      return subscription.name().equals(Subscription.DEFAULT_NAME)
          && !directory.getDefinitions().getClusterSubscriptions().contains(subscription);
    }
    return request.subscriptionId() == PartitionRequest.UNCHECKED
        || request.subscriptionId() == subscription.id();
  }

  private List<Integer> listSubscriptionsAhead(
      int streamId, Map<Subscription, Long> cursors, long cursor) {
    return cursors.entrySet().stream()
        .filter(other -> other.getValue() > cursor)
        .filter(
            other -> state.getRetained().mayHaveOutputsBetween(streamId, cursor, other.getValue()))
        .map(other -> other.getKey().id())
        .toList();
  }

  /** A stream's messages to itself only change the state that its removal names. */
  private long countForwarded(FindUndelivered request) {
    Definitions definitions = directory.getDefinitions();
    long messageCount = 0;
    for (OutboxQueue queue : state.getOutboxes().getQueues()) {
      StreamDefinition sender = definitions.findStream(queue.getId().streamId());
      StreamDefinition destination = definitions.findStream(queue.getId().destinationStreamId());
      if (sender != null
          && destination != null
          && sender.id() != destination.id()
          && (isInScope(sender, request) || isInScope(destination, request))) {
        messageCount += queue.getCount();
      }
    }
    return messageCount;
  }

  private static boolean isInScope(StreamDefinition stream, FindUndelivered request) {
    return (request.streamId() == PartitionRequest.ALL_STREAMS || request.streamId() == stream.id())
        && (request.tenantId() == Principal.ALL_TENANTS || request.tenantId() == stream.tenantId());
  }
}
