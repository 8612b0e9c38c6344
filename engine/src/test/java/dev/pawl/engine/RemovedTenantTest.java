package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class RemovedTenantTest {
  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @Test
  @ExpectedFailure(value = "limits/05", message = "tenants that the loop keeps")
  void loopKeepsNothingOfARemovedTenant() {
    assertThat(fixture.send(1, "key", "append a")).isEqualTo("APPLIED");
    int tenantId = fixture.catalog.findStream(1).tenantId();

    fixture.changeCatalog(
        catalog -> {
          for (int streamId = 1; streamId <= catalog.getLastStreamId(); streamId++) {
            catalog.removeStream(streamId);
          }
          catalog.removedTenantIds.add(tenantId);
        });
    fixture.runFor(60_000);

    assertThat(fixture.engine.getMetrics().getMetricsByTenantId())
        .as("tenants that the loop keeps")
        .doesNotContainKey(tenantId);
  }
}
