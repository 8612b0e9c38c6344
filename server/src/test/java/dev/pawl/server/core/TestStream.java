package dev.pawl.server.core;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.DeployModule;
import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.BacktestFinding;
import dev.pawl.protocol.PartitionRequest.BacktestModule;
import dev.pawl.protocol.PartitionRequest.BacktestPage;
import dev.pawl.protocol.PartitionRequest.CandidateCode;
import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.PartitionRequest.OpenSource;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.SkippedInstance;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.frames.SendResults;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;

/** A stream of a {@link TestCluster} with one module, and a named source that sends to it. */
final class TestStream {
  /** Takes 50,000 bytes of the log, since compression gains too little on it. */
  static final String LARGE_PAYLOAD =
      new Random(1)
          .ints(50_000, 0, 128)
          .mapToObj(Character::toString)
          .collect(Collectors.joining());

  private static final String MODULE = "m";
  private static final long SEND_TIMEOUT_MILLIS = 10_000;

  private final TestCluster cluster;
  private final int streamId;
  private final StreamRouting routing;
  private long sourceId = Sources.getNamedId("source");

  /** Creates {@code tenant} if it does not exist, and deploys {@code wat} to its stream. */
  TestStream(TestCluster cluster, String tenant, String name, String wat) {
    this.cluster = cluster;
    cluster.callCatalog(new CreateTenant(tenant));
    cluster.callCatalog(new DeployModule(tenant, name, MODULE, TestCluster.compile(wat), false));
    StreamDefinition stream = cluster.callCatalog(new DescribeStream(tenant, name));
    streamId = stream.id();
    cluster.events.runFor(1_000);
    routing = StreamRouting.of(cluster.callNode(1, new GetRouting()).partitioner(), stream);
  }

  void setSource(String name) {
    sourceId = Sources.getNamedId(name);
  }

  int getPartition(String key) {
    return routing.getPartition(key);
  }

  /**
   * Opens the source, and sends one frame to each partition of {@code keys} at the same time, with
   * consecutive sequences from {@code firstSequence}. Returns the count of acknowledged messages.
   */
  int sendMessages(long firstSequence, List<String> keys, String payload) {
    SendSession session = submitFrames(firstSequence, keys, payload);
    long deadlineMillis = cluster.events.getEpochMillis() + SEND_TIMEOUT_MILLIS;
    while (session.answerCount < keys.size() && cluster.events.getEpochMillis() < deadlineMillis) {
      cluster.events.runFor(1);
    }
    return session.acknowledgedCount;
  }

  /** Like {@link #sendMessages}, but waits for no answer. The result supplies the count so far. */
  IntSupplier submitMessages(long firstSequence, List<String> keys, String payload) {
    SendSession session = submitFrames(firstSequence, keys, payload);
    return () -> session.acknowledgedCount;
  }

  private SendSession submitFrames(long firstSequence, List<String> keys, String payload) {
    List<Integer> leaderIds = getLeaderIdsByGroup();
    long epoch = Sources.createNamedEpoch(cluster.events.getEpochMillis(), 0);
    Map<Integer, List<String>> keysByPartition =
        keys.stream().collect(Collectors.groupingBy(this::getPartition));
    for (int partition : keysByPartition.keySet()) {
      cluster.callPartition(
          leaderIds.get(partition), partition, new OpenSource(streamId, sourceId, epoch, null));
    }
    SendSession session = new SendSession();
    keysByPartition.forEach(
        (partition, partitionKeys) -> {
          WireWriter frame =
              Frames.writeHeader(new WireWriter(), Frames.SEND, partition, partition);
          long sequence = firstSequence;
          for (String key : partitionKeys) {
            MessageCursor.writeHeader(frame, streamId, sourceId, epoch, sequence - 1, sequence, 0)
                .writeString(key)
                .writeString(payload);
            sequence++;
          }
          cluster
              .findProcess(leaderIds.get(partition))
              .node
              .onClientFrame(session, frame.toByteArray());
        });
    return session;
  }

  byte[] getState(String key) {
    int partition = getPartition(key);
    return cluster
        .callPartition(
            getLeaderIdsByGroup().get(partition), partition, new GetInstance(streamId, MODULE, key))
        .state();
  }

  Replay replayInstance(String key) {
    int partition = getPartition(key);
    return cluster.callPartition(
        getLeaderIdsByGroup().get(partition), partition, new ReplayInstance(streamId, MODULE, key));
  }

  /**
   * Backtests {@code wat} in the partitions of {@code keys}. A skipped instance's failure is
   * thrown.
   */
  long countBacktestedInputs(String wat, long sinceMillis, List<String> keys) {
    CandidateCode code = new CandidateCode(TestCluster.compile(wat), Bytes.EMPTY);
    long inputCount = 0;
    for (int partition : keys.stream().map(this::getPartition).distinct().toList()) {
      int leaderId = getLeaderIdsByGroup().get(partition);
      BacktestModule request =
          new BacktestModule(
              streamId, MODULE, PartitionRequest.UNCHECKED, sinceMillis, 1, code, Bytes.EMPTY);
      do {
        BacktestPage page = cluster.callPartition(leaderId, partition, request);
        for (BacktestFinding finding : page.findings()) {
          if (finding instanceof SkippedInstance skipped) {
            throw skipped.failure().toException();
          }
        }
        inputCount += page.counts().inputCount();
        request = request.createNext(page, code);
      } while (request.pageToken().length > 0);
    }
    return inputCount;
  }

  private List<Integer> getLeaderIdsByGroup() {
    return cluster.waitUntil(_ -> true).leaderIdsByGroup();
  }

  private static final class SendSession implements ClientSession {
    private int answerCount;
    private int acknowledgedCount;

    @Override
    public Principal getPrincipal() {
      return Principal.OPERATOR;
    }

    @Override
    public void send(byte[] frame) {
      if (Frames.getType(frame) == Frames.FAILURE) {
        // A leader that cannot commit fails its calls, whose messages stay unacknowledged.
        if (Frames.decodeFailure(frame).code() == ErrorCode.OUTCOME_UNKNOWN) {
          return;
        }
        throw Frames.decodeFailure(frame).toException();
      }
      SendResults.read(
          frame,
          (_, count, _, rejection) -> {
            answerCount += count;
            acknowledgedCount += rejection == null ? count : 0;
          });
    }

    @Override
    public boolean isOpen() {
      return true;
    }
  }
}
