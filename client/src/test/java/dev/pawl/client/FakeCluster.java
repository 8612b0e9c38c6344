package dev.pawl.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pawl.protocol.CatalogRequest.BeginCatalogChange;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.NodeRequest.FindStream;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.Hello;
import dev.pawl.protocol.NodeRequest.Ping;
import dev.pawl.protocol.NodeRequest.ReportRefusal;
import dev.pawl.protocol.NodeRequest.Welcome;
import dev.pawl.protocol.Output;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.BeginPartitionChange;
import dev.pawl.protocol.PartitionRequest.CheckStream;
import dev.pawl.protocol.PartitionRequest.Claim;
import dev.pawl.protocol.PartitionRequest.ClaimIdempotencyKey;
import dev.pawl.protocol.PartitionRequest.CommitCursor;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.PartitionRequest.IdleRead;
import dev.pawl.protocol.PartitionRequest.OpenSource;
import dev.pawl.protocol.PartitionRequest.OutputActivity;
import dev.pawl.protocol.PartitionRequest.OutputPage;
import dev.pawl.protocol.PartitionRequest.ReadOutputs;
import dev.pawl.protocol.PartitionRequest.SourceEpoch;
import dev.pawl.protocol.PartitionRequest.SourceMark;
import dev.pawl.protocol.PartitionRequest.WatchOutputs;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.SourceFilter;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.frames.OrderTag;
import dev.pawl.protocol.frames.SendResults;
import dev.pawl.protocol.frames.SendResults.Outcome;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.Incarnation;
import dev.pawl.protocol.values.SequenceGap;
import dev.pawl.protocol.wire.WireWriter;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import javax.net.ServerSocketFactory;

/**
 * Three scripted nodes over one shared state, with the intake rules of a partition and seeded
 * faults. Every applied message becomes an output.
 */
public final class FakeCluster implements AutoCloseable {
  static final long START_MILLIS = 1_000;
  static final String TOKEN = "secret";
  static final int PARTITION_COUNT = 6;

  /** A client must not rely on the nonce of the leader, which other tenants may predict. */
  private static final long ISSUED_NONCE = 1;

  static final Partitioner PARTITIONER = new Partitioner(1, 2, PARTITION_COUNT);

  private static final int NODE_COUNT = 3;
  private static final int PAGE_SIZE = 50;
  private static final SourceMark NO_MARK = new SourceMark(0, Sources.NO_SEQUENCE, 0, 0, List.of());

  private record MarkKey(int partition, int streamId, long sourceId) {}

  /** Streams whose messages are all rejected with this code. */
  final Map<Integer, ErrorCode> refusalsByStreamId = new ConcurrentHashMap<>();

  /** Payloads whose messages are rejected for a quota. */
  final Set<String> refusedPayloads = ConcurrentHashMap.newKeySet();

  /** Streams whose messages get no answer, and are not applied. */
  final Set<Integer> stalledStreamIds = ConcurrentHashMap.newKeySet();

  /** Sequences whose messages are applied, but get no answer. */
  final Set<Long> unansweredSequences = ConcurrentHashMap.newKeySet();

  /** The sequences of sequenced messages that are refused as expired. */
  final Set<Long> undecidableSequences = ConcurrentHashMap.newKeySet();

  /** Their reads fail as unavailable. */
  public final Set<Integer> unreadablePartitions = ConcurrentHashMap.newKeySet();

  /** These have no leader. */
  final Set<Integer> unavailablePartitions = ConcurrentHashMap.newKeySet();

  /** No open of a source reaches these, but sends do. */
  final Set<Integer> unopenablePartitions = ConcurrentHashMap.newKeySet();

  final AtomicInteger sendFrameCount = new AtomicInteger();
  public final List<Request<?>> receivedRequests = Collections.synchronizedList(new ArrayList<>());

  final List<ChangeId> receivedChangeIds = Collections.synchronizedList(new ArrayList<>());

  /** Answers requests that have no built-in answer; null closes the connection instead. */
  public volatile Function<Request<?>, Record> script;

  /** Answers the requests that resolve a stream's name. */
  public volatile Function<Request<?>, Record> lookupScript = request -> createStream(1);

  /** Every open of a source reports these. They filter no message. */
  volatile List<SourceFilter> restoredFilters = List.of();

  /** Release 0.2.0 ignores {@link WatchOutputs#checkedReads}. */
  volatile boolean checksReads = true;

  volatile boolean areRefusalsFinal;
  volatile double faultProbability;
  public volatile long clusterId = 1;
  public volatile List<Incarnation> incarnations = List.of();

  /** The elapsed time of every partition. */
  volatile long elapsedMillis = START_MILLIS;

  private final Random random;
  private final List<FakeNode> nodes = new ArrayList<>();
  private final int[] leaderIds = new int[PARTITION_COUNT + 1];
  private final Map<MarkKey, SourceMark> marks = new HashMap<>();
  private final Map<MarkKey, List<SequenceGap>> gaps = new HashMap<>();
  private final Map<String, Set<Long>> sequencesByKey = new HashMap<>();
  private final IdentityHashMap<byte[], Integer> stalledFrames = new IdentityHashMap<>();
  private final Set<String> verifiedPositions = new HashSet<>();
  private final List<List<Output>> outputsByPartition = new ArrayList<>();
  private final long[] committedCursors = new long[PARTITION_COUNT + 1];

  FakeCluster(long seed) throws IOException {
    this(seed, ServerSocketFactory.getDefault());
  }

  FakeCluster(long seed, ServerSocketFactory socketFactory) throws IOException {
    random = new Random(seed);
    for (int group = 0; group <= PARTITION_COUNT; group++) {
      leaderIds[group] = 1 + group % NODE_COUNT;
      outputsByPartition.add(new ArrayList<>());
    }
    for (int id = 1; id <= NODE_COUNT; id++) {
      addNode(socketFactory);
    }
  }

  public static StreamDefinition createStream(int streamId) {
    return new StreamDefinition(
        streamId,
        1,
        "tenant",
        "stream",
        false,
        List.of(new ModuleDefinition(1, "module", List.of())),
        List.of());
  }

  public ClientOptions getOptions() {
    return ClientOptions.of(nodes.stream().map(FakeNode::getAddress).toList(), TOKEN);
  }

  /** Adds a node to the routing table. Only the first three have replicas. */
  synchronized void addNode(ServerSocketFactory socketFactory) throws IOException {
    InetAddress loopback = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
    nodes.add(
        new FakeNode(nodes.size() + 1, this, socketFactory.createServerSocket(0, 50, loopback)));
  }

  public FakeNode getNode(int id) {
    return nodes.get(id - 1);
  }

  /** Gives every group this leader, or none if it is 0. */
  synchronized void setLeader(int nodeId) {
    Arrays.fill(leaderIds, nodeId);
  }

  synchronized void setCatalogLeader(int nodeId) {
    leaderIds[Routing.CATALOG_GROUP] = nodeId;
  }

  /** Lets the frames with stalled messages arrive, as after a network fault, without answers. */
  synchronized void deliverStalledFrames() {
    stalledFrames.forEach(
        (frame, partition) -> {
          MessageCursor message =
              new MessageCursor().wrap(frame, Frames.HEADER_BYTES, frame.length);
          while (message.advance()) {
            applyMessage(partition, message);
          }
        });
    stalledFrames.clear();
  }

  synchronized boolean hasStalledFrame() {
    return !stalledFrames.isEmpty();
  }

  synchronized void forgetMarks() {
    marks.clear();
  }

  synchronized int getMarkCount() {
    return marks.size();
  }

  synchronized List<Output> getOutputs() {
    return outputsByPartition.stream().flatMap(List::stream).toList();
  }

  /** Returns the applied payloads, in order within each partition. */
  public List<String> getPayloads() {
    return getOutputs().stream().map(output -> new String(output.payload(), UTF_8)).toList();
  }

  @Override
  public void close() {
    nodes.forEach(FakeNode::kill);
  }

  synchronized void handleFrame(int nodeId, FakeNode.Session session, byte[] frame) {
    long requestId = Frames.getRequestId(frame);
    int group = Frames.getGroupId(frame);
    try {
      if (Frames.getType(frame) == Frames.SEND) {
        sendFrameCount.incrementAndGet();
      }
      if (group != Frames.NO_GROUP && drawFault()) {
        leaderIds[group] = 1 + random.nextInt(NODE_COUNT);
        verifiedPositions.clear();
      }
      if (unavailablePartitions.contains(group)) {
        throw new PawlException(ErrorCode.UNAVAILABLE, "no majority");
      } else if (group != Frames.NO_GROUP && leaderIds[group] != nodeId) {
        Failure failure =
            new Failure(ErrorCode.NOT_LEADER, "not the leader", drawFault() ? 0 : leaderIds[group]);
        session.send(Frames.encodeFailure(requestId, group, failure));
      } else if (Frames.getType(frame) == Frames.SEND) {
        handleSend(session, frame);
      } else {
        Frames.Call call = Frames.decodeRequest(frame, Principal.OPERATOR);
        if (call.request() instanceof OpenSource && unopenablePartitions.contains(group)) {
          throw new PawlException(ErrorCode.UNAVAILABLE, "unreachable");
        }
        if (call.changeId() != null) {
          receivedChangeIds.add(call.changeId());
        }
        Record reply = handleCall(nodeId, group, call.request());
        if (reply == null || drawFault()) {
          session.close();
        } else {
          session.send(Frames.encodeReply(requestId, group, reply));
        }
      }
    } catch (PawlException e) {
      Failure failure = areRefusalsFinal ? e.toFailure().asFinal() : e.toFailure();
      session.send(Frames.encodeFailure(requestId, group, failure));
    }
  }

  private boolean drawFault() {
    return random.nextDouble() < faultProbability;
  }

  /** Applies messages, answers them in shuffled partial results, and may fail at either stage. */
  private void handleSend(FakeNode.Session session, byte[] frame) {
    int partition = Frames.getGroupId(frame);
    if (drawFault()) {
      throw new PawlException(ErrorCode.UNAVAILABLE, "overloaded");
    }
    boolean losesAnswers = drawFault();
    List<WireWriter> results = new ArrayList<>();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      results.add(
          Frames.writeHeader(
              new WireWriter(), Frames.SEND_RESULT, Frames.getRequestId(frame), partition));
    }
    int refusedStreamId = drawFault() ? 1 + random.nextInt(3) : 0;
    MessageCursor message = new MessageCursor().wrap(frame, Frames.HEADER_BYTES, frame.length);
    for (int ordinal = 0;
        message.advance() && !(losesAnswers && random.nextInt(20) == 0);
        ordinal++) {
      if (stalledStreamIds.contains(message.getStreamId())) {
        stalledFrames.put(frame, partition);
        continue;
      }
      WireWriter result = results.get(random.nextInt(results.size()));
      try {
        if (message.getStreamId() == refusedStreamId && random.nextBoolean()) {
          throw new PawlException(ErrorCode.UNAVAILABLE, "the tenant's queue is full");
        }
        Outcome outcome = applyMessage(partition, message);
        if (!unansweredSequences.contains(message.getSequence())) {
          SendResults.writeRun(result, ordinal, 1, outcome, null);
        }
      } catch (PawlException e) {
        SendResults.writeRun(result, ordinal, 1, Outcome.REJECTED, e.toFailure());
      }
    }
    results.stream()
        .skip(losesAnswers ? 1 : 0)
        .filter(result -> result.getSize() > Frames.HEADER_BYTES)
        .forEach(result -> session.send(result.toByteArray()));
    if (losesAnswers && random.nextBoolean()) {
      session.close();
    } else if (losesAnswers) {
      throw new PawlException(ErrorCode.OUTCOME_UNKNOWN, "leadership was lost");
    }
  }

  private Outcome applyMessage(int partition, MessageCursor message) {
    ErrorCode refusal = refusalsByStreamId.get(message.getStreamId());
    if (refusal != null) {
      throw new PawlException(refusal, "scripted refusal");
    }
    if (message.isSequenced()) {
      return applySequencedMessage(partition, message);
    }
    MarkKey key = new MarkKey(partition, message.getStreamId(), message.getSourceId());
    SourceMark mark = marks.getOrDefault(key, NO_MARK);
    boolean isNamed = Sources.isNamed(key.sourceId());
    if (isNamed && (message.getEpoch() & ~Sources.FIRST_OF_OPEN) != mark.epoch()) {
      throw new PawlException(ErrorCode.SOURCE_FENCED, "fenced");
    } else if (message.getSequence() == mark.sequence()
        && message.getChecksum() != mark.checksum()) {
      throw new PawlException(ErrorCode.SOURCE_MISMATCH, "other content");
    } else if (message.getSequence() <= mark.sequence()) {
      return Outcome.DUPLICATE;
    } else if (message.getPreviousSequence() != mark.sequence()
        && message.getPreviousSequence() != Sources.ANY_SEQUENCE) {
      throw new PawlException(ErrorCode.OUT_OF_ORDER, "out of order");
    } else if (!marks.containsKey(key) && !isAccepted(message.getEpoch())) {
      throw new PawlException(ErrorCode.SOURCE_EXPIRED, "expired");
    }
    addOutput(partition, message);
    if (isNamed && message.getEpoch() != mark.epoch()) {
      gaps.putIfAbsent(key, new ArrayList<>());
      gaps.get(key).add(new SequenceGap(mark.sequence(), message.getSequence()));
    }
    marks.put(
        key,
        new SourceMark(
            isNamed ? mark.epoch() : message.getEpoch(),
            message.getSequence(),
            message.getChecksum(),
            0,
            List.of()));
    return Outcome.APPLIED;
  }

  private Outcome applySequencedMessage(int partition, MessageCursor message) {
    String key =
        new String(message.getArray(), message.getKeyOffset(), message.getKeyLength(), UTF_8);
    Set<Long> sequences =
        sequencesByKey.computeIfAbsent(
            message.getStreamId() + "/" + key, name -> new HashSet<>(undecidableSequences));
    int tag = message.getChecksum();
    if (message.getPreviousSequence() != Sources.NO_SEQUENCE
        && (!sequences.containsAll(List.of(message.getPreviousSequence(), message.getEpoch()))
            || (OrderTag.requiresVerifiedPredecessor(tag)
                && !verifiedPositions.contains(
                    key + "/" + OrderTag.getPredecessorPosition(tag))))) {
      throw new PawlException(ErrorCode.OUT_OF_ORDER, "out of order");
    }
    verifiedPositions.add(key + "/" + OrderTag.getPosition(tag));
    if (undecidableSequences.contains(message.getSequence())) {
      throw new PawlException(ErrorCode.SEQUENCE_EXPIRED, "undecidable");
    } else if (sequences.contains(message.getSequence())) {
      return Outcome.DUPLICATE;
    }
    addOutput(partition, message);
    sequences.add(message.getSequence());
    return Outcome.APPLIED;
  }

  private void addOutput(int partition, MessageCursor message) {
    byte[] array = message.getArray();
    int payloadOffset = message.getPayloadOffset();
    if (refusedPayloads.contains(
        new String(array, payloadOffset, message.getPayloadLength(), UTF_8))) {
      throw new PawlException(ErrorCode.QUOTA_EXCEEDED, "scripted refusal");
    }
    List<Output> outputs = outputsByPartition.get(partition);
    outputs.add(
        new Output(
            partition,
            outputs.size() + 1L,
            "tenant",
            "stream-" + message.getStreamId(),
            "module",
            new String(array, message.getKeyOffset(), message.getKeyLength(), UTF_8),
            1,
            0,
            Arrays.copyOfRange(array, payloadOffset, payloadOffset + message.getPayloadLength())));
  }

  private boolean isAccepted(long epoch) {
    return epoch >= Math.max(0, elapsedMillis - Sources.MARK_RETENTION_MILLIS)
        && epoch <= elapsedMillis;
  }

  private Record handleCall(int nodeId, int group, Request<?> request) {
    receivedRequests.add(request);
    if (request instanceof Hello hello) {
      if (!hello.token().equals(TOKEN)) {
        throw new PawlException(ErrorCode.UNAUTHENTICATED, "invalid token");
      }
      return new Welcome(nodeId, clusterId, Principal.OPERATOR, null, incarnations);
    } else if (request instanceof BeginCatalogChange || request instanceof BeginPartitionChange) {
      return new ChangeId(ISSUED_NONCE, 0, 0, 0);
    } else if (request instanceof Ping || request instanceof ReportRefusal) {
      return new Done();

    } else if (request instanceof GetRouting) {
      return new Routing(
          1,
          PARTITIONER,
          nodes.stream().map(node -> new Routing.NodeAddress(node.id, node.getAddress())).toList(),
          Collections.nCopies(PARTITION_COUNT + 1, List.of(1, 2, 3)),
          Integer.MAX_VALUE,
          ClusterFeature.LATEST_VERSION);
    } else if (request instanceof DescribeStream || request instanceof FindStream) {
      return lookupScript.apply(request);
    } else if (request instanceof CheckStream && unreadablePartitions.contains(group)) {
      throw new PawlException(ErrorCode.UNAVAILABLE, "no majority");
    } else if (request.equals(new CheckStream(0))) {
      throw new PawlException(ErrorCode.NOT_FOUND, "there is no stream with id 0");
    } else if (request instanceof OpenSource open) {
      MarkKey key = new MarkKey(group, open.streamId(), open.sourceId());
      SourceMark mark = marks.getOrDefault(key, NO_MARK);
      long epoch = Math.max(open.epoch(), mark.epoch());
      marks.put(
          key,
          new SourceMark(
              epoch,
              mark.sequence(),
              mark.checksum(),
              0,
              restoredFilters,
              List.copyOf(gaps.getOrDefault(key, List.of())),
              /* keepsGaps= */ true,
              /* floor= */ 0));
      return marks.get(key);
    } else if (request instanceof ClaimIdempotencyKey claim) {
      MarkKey key = new MarkKey(group, claim.streamId(), claim.keyId());
      boolean isRepeat =
          marks.putIfAbsent(key, new SourceMark(0, claim.digest(), 0, 0, List.of())) != null;
      if (marks.get(key).sequence() != claim.digest()) {
        throw new PawlException(ErrorCode.SOURCE_MISMATCH, "another batch");
      }
      return new Claim(isRepeat);
    } else if (request instanceof GetSourceEpoch) {
      return new SourceEpoch(elapsedMillis);
    } else if (request instanceof ReadOutputs read) {
      return readOutputs(group, read);
    } else if (request instanceof WatchOutputs watch) {
      return watchOutputs(group, watch);
    } else if (request instanceof CommitCursor commit) {
      committedCursors[group] = commit.cursor();
      return new Done();
    }
    return script.apply(request);
  }

  private OutputActivity watchOutputs(int partition, WatchOutputs watch) {
    int lastSequence = outputsByPartition.get(partition).size();
    if (watch.cursor() != PartitionRequest.STORED_CURSOR) {
      return new OutputActivity(
          watch.cursor() < lastSequence ? List.of(1) : List.of(), false, lastSequence);
    }
    List<IdleRead> idleReads = new ArrayList<>();
    for (int index = 0; checksReads && index < watch.checkedReads().size(); index++) {
      OutputPage page = readOutputs(partition, watch.checkedReads().get(index));
      if (page.outputs().isEmpty()) {
        idleReads.add(new IdleRead(index, page.startCursor(), 0, page.subscriptionId()));
      }
    }
    return new OutputActivity(List.of(), true, lastSequence, idleReads);
  }

  private OutputPage readOutputs(int partition, ReadOutputs read) {
    if (unreadablePartitions.contains(partition)) {
      throw new PawlException(ErrorCode.UNAVAILABLE, "no majority");
    }
    List<Output> outputs = outputsByPartition.get(partition);
    long stored = read.subscription() == null ? 0 : committedCursors[partition];
    int start = (int) (read.cursor() == PartitionRequest.STORED_CURSOR ? stored : read.cursor());
    if (start > outputs.size()) {
      throw new PawlException(ErrorCode.CURSOR_EXPIRED, "no such cursor");
    }
    int end = Math.min(outputs.size(), start + PAGE_SIZE);
    return new OutputPage(
        List.copyOf(outputs.subList(start, end)),
        end,
        outputs.size(),
        start,
        0,
        read.subscription() == null ? PartitionRequest.UNCHECKED : 1);
  }
}
