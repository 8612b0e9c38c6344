package dev.pawl.cli;

import dev.pawl.backup.Backups;
import dev.pawl.backup.ClusterAccess;
import dev.pawl.backup.repository.ObjectStore;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogBackup;
import dev.pawl.protocol.CatalogRequest.ExportCatalog;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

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
            customizer.apply(
                LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(1)));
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
  static <T> T intercept(Class<T> type, T target, Predicate<Object> matches, Executable action) {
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
