package dev.pawl.engine.forwarding;

import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.log.RecordType;
import dev.pawl.engine.runtime.ForwardBudget;
import dev.pawl.engine.runtime.ForwardTransport;
import dev.pawl.engine.runtime.InFlightBytes;
import dev.pawl.engine.runtime.LeaderLog;
import dev.pawl.engine.runtime.LeaderReadiness;
import dev.pawl.engine.schedule.Scheduler;
import dev.pawl.engine.state.ErasureFilter;
import dev.pawl.engine.state.OutboxMessage;
import dev.pawl.engine.state.OutboxQueue;
import dev.pawl.engine.state.Outboxes;
import dev.pawl.engine.state.sources.OutboxIds;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.replication.Replica;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a partition's outbox queues that go to one other partition, or to itself, to the node that
 * leads it. The queues share frames. A tenant has its own bound on the bytes in flight, so one
 * whose messages wait at the destination delays no other.
 */
final class ForwardLink {
  /** Leaves most of a tenant's {@link ForwardBudget} to other links while this one is stalled. */
  private static final int MAX_TENANT_IN_FLIGHT_BYTES = 256 << 10;

  private static final int FULL_FRAME_BYTES = 256 << 10;
  private static final int LOAD_BYTES = 64 << 10;
  private static final int MAX_LOAD_COUNT = 4;
  private static final long NO_POSITION = -1;
  static final long MAX_IDLE_NANOS = 60_000_000_000L;

  private final int partitionId;
  private final Replica replica;
  private final LeaderLog log;
  private final LeaderReadiness readiness;
  private final StreamDirectory directory;
  private final Scheduler scheduler;
  private final ForwardBudget forwardBudget;
  private final ForwardTransport transport;
  private final int partition;
  private final OutboxWaits waits;
  private final LossTraces traces;
  private final Supplier<ErasureFilter> committedFilter;
  private final Map<OutboxQueue.Id, Delivery> deliveriesById = new LinkedHashMap<>();
  private final Deque<Delivery> readyDeliveries = new ArrayDeque<>();
  private final InFlightBytes inFlight = new InFlightBytes();
  private @Nullable WireWriter frame;
  private int loadCount;
  private int nodeId = Replica.NO_NODE;
  private int failureCount;
  private long resumeNanos = Long.MIN_VALUE;
  private long lastAnswerNanos;

  /** All deliveries are in their backoff until then. */
  private long nextPollNanos = Long.MIN_VALUE;

  /** Whether an event may have let a ready delivery send. */
  private boolean hasNewWork;

  ForwardLink(
      int partitionId,
      Replica replica,
      LeaderLog log,
      LeaderReadiness readiness,
      StreamDirectory directory,
      Scheduler scheduler,
      ForwardBudget forwardBudget,
      ForwardTransport transport,
      int partition,
      OutboxWaits waits,
      LossTraces traces,
      Supplier<ErasureFilter> committedFilter) {
    this.committedFilter = committedFilter;
    this.partitionId = partitionId;
    this.replica = replica;
    this.log = log;
    this.readiness = readiness;
    this.directory = directory;
    this.scheduler = scheduler;
    this.forwardBudget = forwardBudget;
    this.transport = transport;
    this.partition = partition;
    this.waits = waits;
    this.traces = traces;
    selectNode(Replica.NO_NODE);
  }

  boolean isIdle() {
    return deliveriesById.isEmpty();
  }

  /** Returns whether the link has been idle for too long to keep for the leader that it knows. */
  boolean isUnused() {
    return isIdle() && getNowNanos() - lastAnswerNanos >= MAX_IDLE_NANOS;
  }

  boolean canSend() {
    return hasNewWork && getNowNanos() >= resumeNanos;
  }

  void onMessagesCommitted(OutboxQueue queue) {
    if (queue.getCount() == 0) {
      return;
    }
    Delivery delivery = deliveriesById.get(queue.getId());
    if (delivery == null || removeIfEmpty(delivery)) {
      delivery = new Delivery(queue);
      deliveriesById.put(queue.getId(), delivery);
    }
    markReady(delivery);
  }

  private void markReady(Delivery delivery) {
    if (!delivery.isReady && delivery.canSend(getNowNanos())) {
      nextPollNanos = Long.MIN_VALUE;
      delivery.isReady = true;
      readyDeliveries.add(delivery);
      hasNewWork = true;
    }
  }

  /** Sends the ready deliveries' messages whose sequence is at most {@code committedPosition}. */
  void sendMessages(long committedPosition) {
    if (!canSend()) {
      return;
    }
    hasNewWork = false;
    for (int remaining = readyDeliveries.size(); remaining > 0; remaining--) {
      Delivery delivery = readyDeliveries.remove();
      delivery.isReady = !writeMessages(delivery, committedPosition);
      if (delivery.isReady) {
        readyDeliveries.add(delivery);
      }
    }
    sendFrame();
  }

  /** Returns false if the delivery has more to send when the link has room. */
  private boolean writeMessages(Delivery delivery, long committedPosition) {
    while (!delivery.isLoading && delivery.canSend(getNowNanos())) {
      byte[] message = delivery.queue.findInMemory(delivery.getNextIndex());
      if (!hasRoom(delivery) || (message == null && loadCount == MAX_LOAD_COUNT)) {
        return false;
      } else if (message == null) {
        loadMessages(delivery, committedPosition);
      } else if (OutboxMessage.getSequence(message) <= committedPosition) {
        writeMessage(delivery, message);
      } else {
        break;
      }
    }
    return true;
  }

  private boolean hasRoom(Delivery delivery) {
    int tenantId = delivery.queue.getTenantId();
    return inFlight.get(tenantId) < MAX_TENANT_IN_FLIGHT_BYTES && forwardBudget.hasRoom(tenantId);
  }

  private void loadMessages(Delivery delivery, long committedPosition) {
    long startIndex = delivery.getNextIndex();
    delivery.isLoading = true;
    loadCount++;
    delivery.queue.readMessages(
        replica.getStore(),
        startIndex,
        LOAD_BYTES,
        messages -> {
          delivery.isLoading = false;
          loadCount--;
          hasNewWork = true;
          if (log.isClosed() || delivery.getNextIndex() != startIndex) {
            markReady(delivery);
            return;
          }
          for (byte[] message : messages) {
            if (OutboxMessage.getSequence(message) > committedPosition
                || !delivery.canSend(getNowNanos())
                || !hasRoom(delivery)) {
              break;
            }
            writeMessage(delivery, message);
          }
          sendFrame();
          markReady(delivery);
        });
  }

  private void writeMessage(Delivery delivery, byte[] message) {
    addInFlightBytes(delivery, OutboxMessage.getChargedBytes(message));
    if (committedFilter.get().isErased(delivery.queue.getId(), message)) {
      delivery.skipNext(message, getNowNanos());
      return;
    }
    if (frame == null) {
      frame = Frames.writeHeader(new WireWriter(), ForwardFrames.MESSAGES, partitionId, partition);
    }
    delivery.writeNext(message, partitionId, frame, getNowNanos());
    if (frame.getSize() >= FULL_FRAME_BYTES) {
      sendFrame();
    }
  }

  private void sendFrame() {
    if (frame != null) {
      transport.send(nodeId, frame.toByteArray());
      frame = null;
    }
  }

  private void addInFlightBytes(Delivery delivery, long bytes) {
    inFlight.add(delivery.queue.getTenantId(), bytes);
    forwardBudget.add(delivery.queue.getTenantId(), bytes);
    hasNewWork |= bytes < 0 && !readyDeliveries.isEmpty();
  }

  /** Handles a FAILURE or SEND_RESULT frame, which may answer any earlier attempt or leader. */
  void onAnswer(int fromNodeId, byte[] answer) {
    if (Frames.getType(answer) == Frames.FAILURE) {
      if (fromNodeId == nodeId && inFlight.getTotal() > 0) {
        selectNode(Frames.decodeFailure(answer).leaderId());
        resumeNanos = getNowNanos() + Delivery.getBackoffNanos(failureCount++);
      }
      return;
    }
    if (fromNodeId == nodeId) {
      failureCount = 0;
      lastAnswerNanos = getNowNanos();
    }
    long position = NO_POSITION;
    for (WireReader reader = Frames.readBody(answer); reader.hasRemaining(); ) {
      long outboxId = reader.readVarint();
      int streamId = OutboxIds.getStreamId(outboxId);
      Delivery delivery =
          deliveriesById.get(new OutboxQueue.Id(streamId, reader.readCount(), partition));
      long sequence = reader.readVarint();
      boolean isApplied = reader.readBoolean();
      List<Long> awaitedOutboxIds = reader.readList(WireReader::readVarint);
      if (outboxId == ForwardFrames.POSITION_OUTCOME) {
        position = sequence;
        if (directory.getDefinitions().isPositionLost(partition, position)) {
          return; // A delayed answer: the destination no longer has these messages.
        }
      }
      if (delivery == null || removeIfEmpty(delivery)) {
        continue;
      }
      if (isApplied) {
        acknowledge(delivery, sequence, position);
      } else if (delivery.getInFlightBytes() > 0) {
        backOff(delivery, awaitedOutboxIds);
      }
    }
  }

  private void acknowledge(Delivery delivery, long sequence, long position) {
    long oldBytes = delivery.getInFlightBytes();
    Delivery.Acknowledged acknowledged = delivery.acknowledge(sequence, getNowNanos());
    if (acknowledged.messageCount() > 0) {
      addInFlightBytes(delivery, delivery.getInFlightBytes() - oldBytes);
      waits.setAwaited(delivery.queue.getId(), List.of());
      if (position != NO_POSITION) {
        traces.logReceipt(delivery.queue, position);
      }
      trim(
          delivery,
          Outboxes.encodeTrimValue(acknowledged.messageCount(), acknowledged.chargedBytes()));
      markReady(delivery);
    }
  }

  private void trim(Delivery delivery, long trimValue) {
    OutboxQueue queue = delivery.queue;
    log.append(
        RecordType.TRIM_OUTBOX,
        queue.getTenantId(),
        queue.getId().streamId(),
        Outboxes.encodeTrimId(queue.getId()),
        trimValue);
    removeIfEmpty(delivery);
  }

  /** A queue also becomes empty when its stream is dropped. */
  private boolean removeIfEmpty(Delivery delivery) {
    if (delivery.queue.getCount() > 0) {
      return false;
    }
    rewind(delivery);
    waits.setAwaited(delivery.queue.getId(), List.of());
    deliveriesById.remove(delivery.queue.getId());
    return true;
  }

  private void rewind(Delivery delivery) {
    addInFlightBytes(delivery, -delivery.getInFlightBytes());
    delivery.rewind();
  }

  private void backOff(Delivery delivery, List<Long> awaitedOutboxIds) {
    rewind(delivery);
    delivery.backOff(
        waits.setAwaited(delivery.queue.getId(), awaitedOutboxIds),
        forwardBudget.getQueueCount(delivery.queue.getTenantId()),
        getNowNanos());
  }

  /** Sends everything in flight again, to {@code leaderId} or else to the next possible leader. */
  private void selectNode(int leaderId) {
    List<Integer> hostIds = transport.getHostIds(partition);
    nodeId =
        leaderId != Replica.NO_NODE
            ? leaderId
            : hostIds.get((hostIds.indexOf(nodeId) + 1) % hostIds.size());
    resendAll();
  }

  void resendAll() {
    lastAnswerNanos = getNowNanos();
    for (Delivery delivery : deliveriesById.values()) {
      rewind(delivery);
      markReady(delivery);
    }
  }

  /** Handles timeouts, the ends of backoffs, skipped messages and removed streams. */
  void poll() {
    hasNewWork |= !readyDeliveries.isEmpty(); // Other links may have freed the loop's budget.
    if (getNowNanos() < nextPollNanos) {
      return;
    }
    nextPollNanos = Long.MAX_VALUE;
    for (Delivery delivery : List.copyOf(deliveriesById.values())) {
      if (delivery.queue.getCount() > 0 && !replica.isHandingOver()) {
        acknowledge(delivery, Sources.NO_SEQUENCE, NO_POSITION);
      }
      if (removeIfEmpty(delivery)) {
        continue;
      }
      if (delivery.hasTimedOut(getNowNanos())) {
        backOff(delivery, List.of());
        if (getNowNanos() - lastAnswerNanos >= Delivery.TIMEOUT_NANOS) {
          selectNode(Replica.NO_NODE);
        }
      }
      if (delivery.getInFlightBytes() == 0 && canDrop(delivery.queue)) {
        trim(delivery, Outboxes.TRIM_ALL);
      } else {
        markReady(delivery);
        nextPollNanos = Math.min(nextPollNanos, delivery.getNextPollNanos());
      }
    }
  }

  /** The messages on their way to a stream are removed with it. */
  private boolean canDrop(OutboxQueue queue) {
    return readiness.isCatalogCurrent()
        && !replica.isHandingOver()
        && directory.find(queue.getId().destinationStreamId()) == null;
  }

  /** Returns the bytes in flight to the loop's budget. */
  void close() {
    deliveriesById.values().forEach(this::rewind);
  }

  private long getNowNanos() {
    return scheduler.getNowNanos();
  }
}
