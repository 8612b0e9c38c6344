package dev.pawl.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pawl.backup.Backups;
import dev.pawl.backup.ClusterAccess;
import dev.pawl.backup.RestoreOptions;
import dev.pawl.backup.repository.DamagedBackupException;
import dev.pawl.backup.repository.ObjectStore;
import dev.pawl.backup.repository.PackWriter;
import dev.pawl.backup.repository.Repository;
import dev.pawl.backup.repository.StoredObject;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogBackup.SavedTenant;
import dev.pawl.protocol.CatalogBackup.SavedToken;
import dev.pawl.protocol.CatalogRequest.BeginRestore;
import dev.pawl.protocol.CatalogRequest.ExportCatalog;
import dev.pawl.protocol.CatalogRequest.FinishRestore;
import dev.pawl.protocol.CatalogRequest.GetBinary;
import dev.pawl.protocol.CatalogRequest.RestoreIds;
import dev.pawl.protocol.CatalogRequest.RestoreObjects;
import dev.pawl.protocol.CatalogRequest.Token;
import dev.pawl.protocol.ModuleDefinition;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PartitionRequest.CutHolder;
import dev.pawl.protocol.PartitionRequest.GetHistoryEpoch;
import dev.pawl.protocol.PartitionRequest.ReadCut;
import dev.pawl.protocol.PartitionRequest.RestoreItems;
import dev.pawl.protocol.PartitionRequest.ResumeForwarding;
import dev.pawl.protocol.PartitionRequest.SkipCounters;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.StreamOrigin;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import dev.pawl.server.local.Polling;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node of its own for each test, with one instance of {@code acme/gps/counter}, and a target. */
abstract class BackupTestBase {
  static final String COUNTER =
      "export function onMessage(m, c) { c.state.count = (c.state.count ?? 0) + 1; c.emit('alert'); }";

  @TempDir Path directory;
  LocalCluster cluster;
  PawlClient client;
  ClusterAccess access;
  ObjectStore store;
  Backups backups;

  @BeforeEach
  void createTenant() throws IOException {
    startCluster();
    store = ObjectStore.open(directory.resolve("target").toString());
    backups = new Backups(store);
    run("tenant", "create", "acme");
    deploy("acme/gps/counter", COUNTER);
    send("acme/gps");
  }

  void startCluster() throws IOException {
    startCluster(UnaryOperator.identity());
  }

  void startCluster(UnaryOperator<LocalClusterSpec> customizer) throws IOException {
    cluster =
        LocalCluster.startTemporary(
            customizer.apply(LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(1)));
    client = cluster.connect();
    access = ClusterAccess.of(client);
  }

  @AfterEach
  void stopCluster() {
    client.close();
    cluster.close();
  }

  /** Returns an access whose replies of {@code type} pass through {@code mapper}. */
  <R> ClusterAccess mapReplies(Class<R> type, UnaryOperator<R> mapper) {
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          if (method.isDefault()) {
            return InvocationHandler.invokeDefault(proxy, method, arguments);
          }
          Object result = method.invoke(access, arguments);
          return result instanceof CompletableFuture<?> call
              ? call.thenApply(it -> type.isInstance(it) ? mapper.apply(type.cast(it)) : it)
              : result;
        };
    Class<?>[] types = {ClusterAccess.class};
    return (ClusterAccess) Proxy.newProxyInstance(types[0].getClassLoader(), types, handler);
  }

  /** Runs {@code action} before the first call of {@code target} that has a matching argument. */
  static <T> T intercept(
      Class<T> type, T target, Predicate<Object> matches, Executable action) {
    AtomicBoolean hasRun = new AtomicBoolean();
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              if (method.isDefault()) {
                return InvocationHandler.invokeDefault(proxy, method, arguments);
              } else if (arguments != null
                  && Stream.of(arguments).anyMatch(matches)
                  && !hasRun.getAndSet(true)) {
                action.execute();
              }
              try {
                return method.invoke(target, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }

  CatalogBackup exportCatalog() {
    return access.callCatalog(new ExportCatalog());
  }

  int countInstances(String module) throws IOException {
    return run("instance", "list", module, "--json").parseRows().size();
  }

  void deploy(String module, String script) throws IOException {
    run("module", "deploy", module, writeFile("module.js", script));
  }

  void send(String stream) throws IOException {
    run("send", stream, "--file", writeFile("input", "{\"key\": \"k\", \"payload\": 1}"));
  }

  String writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content).toString();
  }

  CommandResult run(String... arguments) {
    return tryRun(arguments).assertSuccess();
  }

  CommandResult tryRun(String... arguments) {
    return CommandResult.execute(
        ClientCommandsTestBase.concatenate(arguments, "--data-dir=" + cluster.getDirectory()));
  }
}
