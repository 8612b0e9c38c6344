package dev.pawl.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PipelineReportTest {
  @Test
  void refusalByAnEarlierReleaseNamesTheUpgrade() {
    var refusal =
        new PawlException(ErrorCode.INVALID_ARGUMENT, "malformed frame: unknown kind of Request");

    assertThatThrownBy(() -> PipelineReport.awaitReplies(CompletableFuture.failedFuture(refusal)))
        .hasMessageContaining("finish the upgrade");
  }

  @Test
  void otherFailureIsKept() {
    var failure = new PawlException(ErrorCode.UNAVAILABLE, "partition 1 has no leader");

    assertThatThrownBy(() -> PipelineReport.awaitReplies(CompletableFuture.failedFuture(failure)))
        .hasMessageContaining("partition 1 has no leader");
  }
}
