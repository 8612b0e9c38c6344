package dev.pawl.replication;

import dev.pawl.replication.quorum.Membership;
import dev.pawl.replication.transport.Envelope;
import dev.pawl.replication.transport.FrameReader;
import dev.pawl.replication.transport.FrameWriter;
import dev.pawl.replication.transport.Message;
import dev.pawl.replication.transport.StallStatus;
import dev.pawl.storage.LogEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Carries frames between test nodes, in order unless told to misbehave. */
public final class TestNetwork {
  private static final long MAX_LATENCY_NANOS = 500_000;
  private static final long MAX_STRAY_DELAY_NANOS = 4_000 * EventQueue.NANOS_PER_MILLI;

  /** A message on its way to {@code receiverId}. */
  public record Transit(int receiverId, Envelope envelope) {
    public boolean isLink(TestNode sender, TestNode receiver) {
      return envelope.senderId() == sender.id && receiverId == receiver.id;
    }

    public boolean isPoll() {
      return getMessage() instanceof Message.PollRequest
          || getMessage() instanceof Message.PollResponse;
    }

    /** Returns whether this appends a membership that satisfies {@code predicate}. */
    public boolean hasMembership(Predicate<Membership> predicate) {
      return getMessage() instanceof Message.Append append
          && append.entries().stream()
              .filter(entry -> entry.type() == EntryTypes.MEMBERSHIP)
              .map(entry -> Membership.decode(entry.payload()))
              .anyMatch(predicate);
    }

    public boolean involves(TestNode node) {
      return envelope.senderId() == node.id || receiverId == node.id;
    }

    public Message getMessage() {
      return envelope.message();
    }
  }

  private record Link(int senderId, int receiverId) {}

  private final TestCluster cluster;
  private final Map<Link, Long> lastArrivalNanosByLink = new HashMap<>();
  private final Map<Link, Long> bytesPerSecondByLink = new HashMap<>();
  private final Map<Link, Integer> resetCountsByLink = new HashMap<>();
  private final Set<Link> cutLinks = new HashSet<>();
  private final List<Transit> heldMessages = new ArrayList<>();
  private Predicate<Transit> holdFilter;
  private double faultProbability;
  private boolean omitsInputs;
  private long frameCount;
  private long byteCount;

  TestNetwork(TestCluster cluster) {
    this.cluster = cluster;
  }

  public long getFrameCount() {
    return frameCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Sets how often a frame is lost, and how often it arrives up to seconds late, or again. */
  void setFaultProbability(double faultProbability) {
    this.faultProbability = faultProbability;
  }

  /** Sets whether normal followers get committed entries without inputs, as in release 0.2.0. */
  public void setInputsOmitted(boolean isOmitted) {
    omitsInputs = isOmitted;
  }

  public void cutLink(TestNode sender, TestNode receiver) {
    cutLinks.add(new Link(sender.id, receiver.id));
  }

  void limitLink(TestNode sender, TestNode receiver, long bytesPerSecond) {
    bytesPerSecondByLink.put(new Link(sender.id, receiver.id), bytesPerSecond);
  }

  /** Drops the frames in flight, and tells both nodes. */
  void resetConnection(TestNode sender, int receiverId) {
    Link link = new Link(sender.id, receiverId);
    resetCountsByLink.merge(link, 1, Integer::sum);
    lastArrivalNanosByLink.remove(link);
    closeConnection(sender.id, receiverId);
    sender.execute(() -> sender.getHost().onPeerDisconnected(receiverId));
  }

  public void isolate(TestNode node) {
    for (TestNode peer : cluster.getNodes()) {
      cutLink(node, peer);
      cutLink(peer, node);
    }
  }

  /** Keeps back the messages that match {@code filter} from now on, for {@link #deliverHeld}. */
  public void hold(Predicate<Transit> filter) {
    holdFilter = filter;
  }

  public boolean isHeld(Predicate<Transit> filter) {
    return heldMessages.stream().anyMatch(filter);
  }

  public void deliverHeld(Predicate<Transit> filter) {
    for (Transit transit : heldMessages.stream().filter(filter).toList()) {
      deliver(transit.envelope().senderId(), transit.receiverId(), encode(transit.envelope()), 0);
    }
    heldMessages.removeIf(filter);
  }

  public void heal() {
    cutLinks.clear();
    bytesPerSecondByLink.clear();
    holdFilter = null;
    faultProbability = 0;
  }

  /** Tells {@code receiverId}, after the frames in flight, that the connection has closed. */
  void closeConnection(int senderId, int receiverId) {
    Link link = new Link(senderId, receiverId);
    if (senderId != receiverId && !cutLinks.contains(link)) {
      TestNode receiver = cluster.getNode(receiverId);
      long delayNanos =
          getOrderedDelayNanos(link) + cluster.random.nextLong(MAX_LATENCY_NANOS * 10);
      lastArrivalNanosByLink.put(link, cluster.events.getNowNanos() + delayNanos);
      cluster.events.schedule(
          delayNanos,
          () -> receiver.execute(() -> receiver.getHost().onPeerDisconnected(senderId)));
    }
  }

  void send(int senderId, int receiverId, byte[] sentFrame) {
    byte[] frame = omitsInputs ? omitInputs(FrameReader.decode(senderId, sentFrame)) : sentFrame;
    frameCount++;
    byteCount += frame.length;
    Link link = new Link(senderId, receiverId);
    if (cutLinks.contains(link)) {
      return;
    }
    if (bytesPerSecondByLink.containsKey(link)) {
      long transferNanos = frame.length * 1_000_000_000L / bytesPerSecondByLink.get(link);
      long delayNanos = getOrderedDelayNanos(link) + transferNanos;
      lastArrivalNanosByLink.put(link, cluster.events.getNowNanos() + delayNanos);
      deliver(senderId, receiverId, frame, delayNanos);
      return;
    }
    if (holdFilter != null) {
      for (Envelope envelope : FrameReader.decode(senderId, frame).envelopes()) {
        Transit transit = new Transit(receiverId, envelope);
        if (holdFilter.test(transit)) {
          heldMessages.add(transit);
        } else {
          deliver(senderId, receiverId, encode(envelope), getOrderedDelayNanos(link));
        }
      }
      return;
    }
    if (cluster.random.nextDouble() < faultProbability) {
      deliver(
          senderId,
          receiverId,
          frame,
          cluster.random.nextLong(MAX_STRAY_DELAY_NANOS >> cluster.random.nextInt(10)));
    }
    if (cluster.random.nextDouble() >= faultProbability) {
      deliver(senderId, receiverId, frame, getOrderedDelayNanos(link));
    }
  }

  private static byte[] omitInputs(FrameReader.Frame frame) {
    FrameWriter writer = new FrameWriter();
    frame.envelopes().forEach(envelope -> writer.add(omitInputs(envelope)));
    return writer.finish(
        frame.epochMillis(),
        frame.syncDelayMillis(),
        frame.stallStatus(),
        frame.loadPercent(),
        frame.isStopping());
  }

  private static Envelope omitInputs(Envelope envelope) {
    if (!(envelope.message() instanceof Message.Append append) || append.recoveryTarget() != null) {
      return envelope;
    }
    List<LogEntry> entries =
        append.entries().stream()
            .map(it -> it.index() <= append.commitIndex() ? HashChainMachine.omitInputs(it) : it)
            .toList();
    return new Envelope(
        envelope.senderId(),
        envelope.groupId(),
        envelope.term(),
        envelope.senderBootId(),
        envelope.receiverBootId(),
        new Message.Append(
            append.probeId(),
            append.previous(),
            append.commitIndex(),
            append.confirmationRound(),
            append.isResponseRequested(),
            null,
            entries));
  }

  private byte[] encode(Envelope envelope) {
    FrameWriter writer = new FrameWriter();
    writer.add(envelope);
    return writer.finish(cluster.events.getNowMillis(), 0, StallStatus.NONE, 0, false);
  }

  private long getOrderedDelayNanos(Link link) {
    long nowNanos = cluster.events.getNowNanos();
    long arrivalNanos =
        nowNanos + cluster.random.nextLong(MAX_LATENCY_NANOS / 5, MAX_LATENCY_NANOS);
    return lastArrivalNanosByLink.merge(link, arrivalNanos, Math::max) - nowNanos;
  }

  private void deliver(int senderId, int receiverId, byte[] frame, long delayNanos) {
    TestNode receiver = cluster.getNode(receiverId);
    Link link = new Link(senderId, receiverId);
    int resetCount = resetCountsByLink.getOrDefault(link, 0);
    cluster.events.schedule(
        delayNanos,
        () -> {
          if (resetCountsByLink.getOrDefault(link, 0) == resetCount) {
            receiver.receiveFrame(senderId, frame);
          }
        });
  }
}
