package dev.pawl.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.control.catalog.Row.DefaultQuotasRow;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.node.Definitions.Changes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class ChangeLogTest {
  @Test
  void namesExactlyTheRowsThatChangedSinceAnyAncestor() {
    Random random = new Random(1);
    List<Catalog> catalogs = new ArrayList<>(List.of(Catalog.EMPTY));
    List<Mutation> mutations = new ArrayList<>();
    for (int count = 0; count < 300; count++) {
      int id = random.nextInt(100);
      Row row =
          random.nextBoolean() ? createStream(id) : new TenantRow(id, "t" + id, Quotas.DEFAULT);
      mutations.add(new Mutation(row, random.nextInt(20) == 0));
      catalogs.add(catalogs.getLast().apply(List.of(mutations.getLast())));

      int start = random.nextInt(catalogs.size());
      Set<Integer> streamIds = new TreeSet<>();
      Set<Integer> tenantIds = new TreeSet<>();
      List<Mutation> later = mutations.subList(start, mutations.size());
      for (Mutation mutation : later) {
        if (mutation.row() instanceof TenantRow tenant) {
          tenantIds.add(tenant.id());
        } else {
          streamIds.add(((StreamRow) mutation.row()).definition().id());
        }
      }
      assertThat(catalogs.getLast().findChangesSince(catalogs.get(start)))
          .isEqualTo(
              new Changes(streamIds, tenantIds, later.stream().anyMatch(Mutation::isDeletion)));
    }
  }

  @Test
  void anythingMayHaveChangedSinceACatalogThatIsNoAncestor() {
    Catalog first = put(Catalog.EMPTY, createStream(1));
    Catalog other = put(put(Catalog.EMPTY, createStream(2)), createStream(3));

    assertThat(other.findChangesSince(first)).isNull();
    assertThat(first.findChangesSince(other)).isNull();
    assertThat(other.getStreamsChangedSince(first)).hasSize(2);
  }

  @Test
  void anythingMayHaveChangedAfterARowOfTheWholeCluster() {
    Catalog first = put(Catalog.EMPTY, createStream(1));

    assertThat(put(first, new DefaultQuotasRow(Quotas.DEFAULT)).findChangesSince(first)).isNull();
  }

  @Test
  void logIsBounded() {
    Catalog first = put(Catalog.EMPTY, createStream(0));
    Catalog last = first;
    for (int id = 1; id < ChangeLog.MAX_ENTRY_COUNT; id++) {
      last = put(last, createStream(id));
    }

    assertThat(last.getStreamsChangedSince(first)).hasSize(ChangeLog.MAX_ENTRY_COUNT - 1);
    assertThat(put(last, createStream(1)).findChangesSince(first)).isNull();
  }

  private static Catalog put(Catalog catalog, Row row) {
    return catalog.apply(List.of(new Mutation(row, false)));
  }

  private static StreamRow createStream(int id) {
    return new StreamRow(new StreamDefinition(id, 1, "t1", "s" + id, false, List.of(), List.of()));
  }
}
