package dev.pawl.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.log.HardState.MembershipEntry;
import dev.pawl.replication.quorum.Lineage;
import dev.pawl.replication.quorum.LogPosition;
import dev.pawl.replication.quorum.Membership;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HardStateTest {
  private static final List<MembershipEntry> ENTRIES =
      List.of(
          new MembershipEntry(
              new LogPosition(2, 9),
              new Membership(List.of(1, 2), List.of(), List.of(), List.of(3), 4)));

  @Test
  void everyFieldSurvivesEncoding() {
    HardState state = new HardState(1L << 60, true, List.of(3, 1), 7, ENTRIES, null, false);
    HardState proven = state.withLineage(new Lineage(-8, 9, Map.of(1, -10L, 3, 11L), -12L));

    assertThat(HardState.decode(state.encode(), false)).isEqualTo(state);
    assertThat(state.encode()[0]).as("the version that release 0.2.0 reads").isEqualTo((byte) 2);
    assertThat(HardState.decode(proven.encode(), false)).isEqualTo(proven);
    for (HardState copied :
        List.of(state.withHistoryComplete(true), proven.withHistoryComplete(true))) {
      assertThat(HardState.decode(copied.encode(), false)).isEqualTo(copied);
    }
    assertThat(HardState.decode(state.withLostDataFlag(false).encode(), true).hasLostData())
        .isFalse();
  }

  @Test
  void version1IsFlaggedOnlyIfItHasNeitherAnEntryNorInitialVoters() {
    byte[] bootstrapped = HexFormat.of().parseHex("010502010200" + "0209" + "0702010200010304");
    byte[] rejoining = HexFormat.of().parseHex("01050003");

    assertThat(HardState.decode(bootstrapped, true))
        .isEqualTo(new HardState(5, false, List.of(1, 2), 0, ENTRIES, null, false));
    assertThat(HardState.decode(rejoining, true).hasLostData()).isTrue();
    assertThat(HardState.decode(rejoining, false).hasLostData()).isFalse();
  }
}
