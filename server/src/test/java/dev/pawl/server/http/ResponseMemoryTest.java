package dev.pawl.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.node.Pool;
import dev.pawl.server.config.OpenFiles;
import dev.pawl.server.config.Pools;
import dev.pawl.server.sizing.HeapPlan;
import io.netty.handler.codec.http.FullHttpResponse;
import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ResponseMemoryTest {
  private final Pool pool = createSmallPools().httpResponses();
  private final ResponseMemory memory = new ResponseMemory(pool);
  private long freeBytes;

  static Pools createSmallPools() {
    return new HeapPlan(682 << 20, 2, 85 << 20, 1, false).createPools(OpenFiles.readLimit());
  }

  @Test
  void readsThatWaitForPartitionsLeaveRoomForAReadOfTheCatalog() throws IOException {
    waitForPartitions(1);

    assertThat(freeBytes).isGreaterThan(ResponseMemory.PAGE_BYTES);
    assertThat(pool.getUsedAmount()).isZero();
  }

  @Test
  void tenantReadsAnObjectWhileItsReportIsBuilt() throws IOException {
    FullHttpResponse response =
        memory.buildResponse(
            1,
            ResponseMemory.REPORT_BYTES,
            () -> memory.buildResponse(1, ResponseMemory.OBJECT_BYTES, Responses::createEmpty));

    assertThat(response.status().code()).isEqualTo(204);
  }

  @Test
  void tenantReadsAListWhileItsReplayRuns() {
    assertThatCode(
            () ->
                memory.buildResponse(
                    1,
                    ResponseMemory.REPLAY_BYTES,
                    () ->
                        memory.buildResponse(1, ResponseMemory.PAGE_BYTES, Responses::createEmpty)))
        .as("a list during a replay")
        .doesNotThrowAnyException();
  }

  /** Starts a list for one tenant after another, and reads the catalog at the first refusal. */
  private FullHttpResponse waitForPartitions(int tenantId) throws IOException {
    try {
      return memory.buildResponse(
          tenantId, ResponseMemory.PAGE_BYTES, () -> waitForPartitions(tenantId + 1));
    } catch (PawlException _) {
      freeBytes = pool.getCapacity() - pool.getUsedAmount();
      return memory.buildResponse(tenantId, ResponseMemory.CATALOG_BYTES, Responses::createEmpty);
    }
  }
}
