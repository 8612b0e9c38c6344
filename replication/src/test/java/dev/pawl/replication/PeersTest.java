package dev.pawl.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.Clock;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeersTest {
  private record RecordingClock(List<Long> peerTimes) implements Clock {
    @Override
    public long getMonotonicNanos() {
      return 0;
    }

    @Override
    public long getEpochMillis() {
      return 0;
    }

    @Override
    public void onPeerTime(long epochMillis) {
      peerTimes.add(epochMillis);
    }
  }

  @Test
  void reportsTheTimeOfAFrameToTheClock() {
    RecordingClock clock = new RecordingClock(new ArrayList<>());
    Peers peers = new Peers(1, clock, null, new Scheduler(clock, 1), null, null, 1_000);

    peers.onFrame(2, new FrameReader.Frame(20_000, 0, null, 0, false, List.of()), 0);

    assertThat(clock.peerTimes()).containsExactly(20_000L);
  }
}
