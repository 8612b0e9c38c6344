package dev.pawl.control.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.catalog.CatalogMachine;
import dev.pawl.control.catalog.CatalogWriter;
import dev.pawl.control.catalog.Mutation;
import dev.pawl.control.catalog.Row;
import dev.pawl.control.catalog.Row.StreamRow;
import dev.pawl.control.catalog.Row.TenantRow;
import dev.pawl.control.catalog.Transaction;
import dev.pawl.control.revisions.RevisionRounds;
import dev.pawl.control.rpc.Responder;
import dev.pawl.protocol.CatalogRequest.RemoveTenant;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.Subscription;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.time.Clock;
import dev.pawl.protocol.values.AuditEntry.Actor;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.replication.Replica;
import dev.pawl.storage.StoreReader;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No command, on a catalog of any size, proposes an entry that the WAL would refuse. */
class EntrySizeTest implements CatalogMachine.Listener {
  private static final int LARGE_NAME_BYTES = 1 << 20;

  private final List<Integer> entrySizes = new ArrayList<>();
  private CatalogWriter writer;

  EntrySizeTest() {
    StoreReader store = createStub(StoreReader.class, (_, _, _) -> null);
    Replica replica =
        createStub(
            Replica.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getStore" -> store;
                  case "propose" -> recordEntry((byte[]) arguments[0]);
                  default -> null;
                });
    new CatalogMachine(replica, this).onLeadershipGained();
    writer.update(
        transaction ->
            transaction.put(new TenantRow(transaction.allocateObjectId(), "acme", Quotas.DEFAULT)));
  }

  @Test
  void replacingEveryDefaultSubscriptionIsOneSmallEntry() {
    addStreams(20_000, List.of(), false);

    writer.update(
        transaction ->
            new SubscriptionCommands(transaction, Principal.OPERATOR, PartitionRequest.ALL_STREAMS)
                .create("all", true));

    assertThat(entrySizes).singleElement().matches(size -> size < 1_000);
    Catalog reloaded = Catalog.EMPTY.apply(Catalog.EMPTY.computeMutationsTo(writer.getCatalog()));
    assertThat(reloaded.getStreams())
        .hasSize(20_000)
        .allMatch(stream -> stream.definition().subscriptions().isEmpty());
    assertThat(reloaded.findStream(1).subscriptions()).isEmpty();

    writer.update(
        transaction ->
            new SubscriptionCommands(transaction, Principal.OPERATOR, 1).create("default", false));
    assertThat(writer.getCatalog().findStream(1).subscriptions()).hasSize(1);
  }

  @Test
  void removalOmitsTheContentOfItsRows() {
    addStreams(80, List.of(createLargeModule()), false);

    writer.update(
        transaction -> new TenantCommands(transaction, Principal.OPERATOR).removeTenant("acme"));

    assertThat(entrySizes).singleElement().matches(size -> size < 10_000);
    assertThat(writer.getCatalog().getStreams()).isEmpty();
  }

  @Test
  void releaseOfManyLargeStreamsTakesSeveralEntries() {
    addStreams(80, List.of(createLargeModule()), true);

    var _ = new RevisionRounds(writer, null);

    assertThat(entrySizes).allMatch(size -> size < Transaction.MAX_BYTES);
    assertThat(writer.getCatalog().getStreams()).noneMatch(stream -> stream.definition().isHeld());
  }

  @Test
  void anyOtherChangeOverTheBoundIsRefusedWithoutEffect() {
    ChangeId changeId = new ChangeId(1, writer.getCatalog().getVersion(), 0, 1);
    ClientSession session = createStub(ClientSession.class, (_, _, _) -> Principal.OPERATOR);
    var attempt =
        new ChangeExecutor.Attempt(
            new Responder(session, 1, 0), new RemoveTenant("acme"), changeId, Actor.OPERATOR);

    new ChangeExecutor(writer, null, createStub(Clock.class, (_, _, _) -> 0L))
        .execute(
            attempt,
            transaction -> {
              transaction.put(new Row.BinaryRow("large", new byte[Transaction.MAX_BYTES]));
              return new Done();
            });

    assertThat(writer.getCatalog().getRecentChanges().find(changeId).failure().code())
        .isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(writer.getCatalog().findBinary("large")).isNull();
  }

  @Override
  public void onLeadershipGained(CatalogWriter newWriter) {
    writer = newWriter;
  }

  @Override
  public void onCommitted(Catalog catalog, List<Mutation> mutations) {}

  @Override
  public void onLeadershipLost() {}

  private long recordEntry(byte[] payload) {
    entrySizes.add(payload.length);
    return entrySizes.size();
  }

  private void addStreams(int count, List<ModuleDefinition> modules, boolean isHeld) {
    for (int index = 0; index < count; index++) {
      writer.update(
          transaction -> {
            int id = transaction.allocateStreamId();
            var subscription = new Subscription(transaction.allocateObjectId(), "default");
            transaction.put(
                new StreamRow(
                    new StreamDefinition(
                        id, 1, "acme", "s" + id, isHeld, modules, List.of(subscription))));
          });
    }
    entrySizes.clear();
  }

  /** Its name has the size of 10,000 versions. */
  private static ModuleDefinition createLargeModule() {
    var version = new ModuleDefinition.Version(1, "sha256", 1, 0, 1, 0, 0, 0, false);
    return new ModuleDefinition(1, "m".repeat(LARGE_NAME_BYTES), List.of(version));
  }

  private static <T> T createStub(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
