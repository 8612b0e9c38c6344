package dev.pawl.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.wire.MalformedDataException;
import dev.pawl.replication.quorum.Electorate;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.quorum.VoterState;
import dev.pawl.replication.transport.Envelope;
import dev.pawl.replication.transport.FrameReader;
import dev.pawl.replication.transport.FrameWriter;
import dev.pawl.replication.transport.Message;
import dev.pawl.replication.transport.Message.Append;
import dev.pawl.replication.transport.Message.AppendAccepted;
import dev.pawl.replication.transport.Message.AppendRejected;
import dev.pawl.replication.transport.Message.FetchRequest;
import dev.pawl.replication.transport.Message.FetchResponse;
import dev.pawl.replication.transport.Message.KeepAlive;
import dev.pawl.replication.transport.Message.KeepAliveResponse;
import dev.pawl.replication.transport.Message.PollRequest;
import dev.pawl.replication.transport.Message.PollResponse;
import dev.pawl.replication.transport.Message.RecoveryTarget;
import dev.pawl.replication.transport.Message.SnapshotChunk;
import dev.pawl.replication.transport.Message.SnapshotResponse;
import dev.pawl.replication.transport.Message.TimeoutNow;
import dev.pawl.replication.transport.Message.VolumeStatus;
import dev.pawl.replication.transport.Message.VotePhase;
import dev.pawl.replication.transport.Message.VoteRequest;
import dev.pawl.replication.transport.Message.VoteResponse;
import dev.pawl.replication.transport.StallStatus;
import dev.pawl.storage.KeyValue;
import dev.pawl.storage.LogEntry;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FrameTest {
  private static final int SENDER_ID = 2;
  private static final LogPosition POSITION = new LogPosition(3, 1L << 40);
  private static final Electorate ELECTORATE =
      new Electorate(List.of(1, 2, 300), List.of(4), List.of(5), 9);
  private static final List<Message> MESSAGES =
      List.of(
          new PollRequest(1, 2),
          new PollResponse(3, new VoterState(true, false, true, false, 17), true),
          new VoteRequest(VotePhase.CONFIRMATION, POSITION, ELECTORATE),
          new VoteResponse(
              VotePhase.PRE_VOTE, 4, true, new VoterState(false, true, true, false, 0), null),
          new VoteResponse(
              VotePhase.VOTE,
              4,
              true,
              new VoterState(false, true, true, false, 0),
              new Message.TakeoverBound(Long.MAX_VALUE, List.of(1, 2, 5))),
          new Append(
              5,
              POSITION,
              6,
              7,
              true,
              new RecoveryTarget(ELECTORATE, 8),
              List.of(
                  new LogEntry(POSITION.index() + 1, 4, LogEntry.COMMAND, new byte[] {1, 2, 3}))),
          new AppendAccepted(9, 8, 6, 7, true, false),
          new AppendRejected(10, POSITION, new LogPosition(2, 11)),
          new KeepAlive(16),
          new PollRequest(1, 2, -3),
          new PollResponse(3, new VoterState(true, false, true, false, 17), false, ELECTORATE),
          new Message.LineageRequest(19, -20, true),
          new Message.LineageResponse(21, -22, true),
          new Message.LineageReset(23, -24, true),
          new KeepAliveResponse(),
          new VolumeStatus(true, false, 18, Long.MAX_VALUE),
          new Message.FreeSpaceReport(1L << 40),
          new Message.MemoryReport(500),
          new Message.ApplyLag(700, true),
          new TimeoutNow(),
          new FetchRequest(List.of(POSITION)),
          new FetchResponse(new FetchRequest(List.of(POSITION)), List.of(new byte[] {7, 8})),
          new SnapshotChunk(
              12,
              13,
              POSITION,
              true,
              false,
              List.of(new KeyValue(new byte[] {4}, new byte[] {5, 6}))),
          new SnapshotResponse(14, 15, true));
  private static final List<Envelope> ENVELOPES =
      IntStream.range(0, MESSAGES.size())
          .mapToObj(i -> new Envelope(SENDER_ID, i * 100, 4, -1L - i / 3, i / 2, MESSAGES.get(i)))
          .toList();

  @Test
  void everyMessageSurvivesEncoding() {
    assertThat(FrameReader.decode(SENDER_ID, encodeFrame()))
        .usingRecursiveComparison()
        .isEqualTo(new FrameReader.Frame(1234, 56, new StallStatus(78, true), 90, true, ENVELOPES));
  }

  @Test
  void everyTruncationIsMalformed() {
    byte[] frame = encodeFrame();
    for (int length = 0; length < frame.length; length++) {
      byte[] truncated = Arrays.copyOf(frame, length);
      assertThatThrownBy(() -> FrameReader.decode(SENDER_ID, truncated))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void corruptedFrameDecodesOrIsMalformed() {
    RandomGenerator random = new SplittableRandom(1);
    int malformedCount = 0;
    for (int i = 0; i < 20_000; i++) {
      byte[] frame = encodeFrame();
      frame[random.nextInt(frame.length)] = (byte) random.nextInt();
      try {
        FrameReader.decode(SENDER_ID, frame);
      } catch (MalformedDataException e) {
        malformedCount++;
      }
    }
    assertThat(malformedCount).isPositive();
  }

  private static byte[] encodeFrame() {
    FrameWriter writer = new FrameWriter();
    ENVELOPES.forEach(writer::add);
    return writer.finish(1234, 56, new StallStatus(78, true), 90, true);
  }
}
