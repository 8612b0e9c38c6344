package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.Pause;
import dev.pawl.protocol.PartitionRequest.PauseForwarding;
import dev.pawl.protocol.PartitionRequest.ResumeForwarding;
import dev.pawl.protocol.PartitionRequest.TakeCut;
import org.junit.jupiter.api.Test;

class BackupPauseTest {
  private static final long BACKUP_ID = 7;

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @Test
  void lateCopyOfAPauseDoesNotHideAChangeOfLeader() {
    Pause pause = fixture.call(new PauseForwarding(BACKUP_ID));
    assertThat(fixture.call(new PauseForwarding(BACKUP_ID))).isEqualTo(pause);

    fixture.restart();
    fixture.call(new PauseForwarding(BACKUP_ID));

    assertThat(fixture.getError(new TakeCut(BACKUP_ID, pause))).isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(fixture.getError(new ResumeForwarding(BACKUP_ID))).isEqualTo(ErrorCode.NOT_FOUND);
  }
}
