package dev.pawl.verify.soak;

import static java.util.Objects.requireNonNull;

import dev.pawl.client.Admin;
import dev.pawl.client.ClientOptions;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Principal;
import dev.pawl.server.config.Address;
import dev.pawl.server.local.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** A number of {@link HostileTenant}s, each on a thread of its own. */
final class HostileLoad {
  private final Admin admin;
  private final List<String> names = new ArrayList<>();
  private final List<HostileTenant> tenants = new ArrayList<>();
  private final List<FutureTask<?>> tasks = new ArrayList<>();
  private final Map<ErrorCode, Long> refusalCounts = new ConcurrentHashMap<>();
  private volatile boolean isDone;

  /** Creates the tenants. */
  HostileLoad(LocalCluster cluster, Admin admin, long seed, int tenantCount) {
    this.admin = admin;
    SplittableRandom random = new SplittableRandom(seed);
    List<Address> httpAddresses =
        cluster.getNodeIds().stream()
            .map(id -> requireNonNull(cluster.getConfig(id).httpAddress()))
            .toList();
    for (int index = 0; index < tenantCount; index++) {
      names.add("hostile-" + index);
      tenants.add(
          new HostileTenant(
              names.getLast(),
              createTenant(cluster, admin, names.getLast()),
              httpAddresses,
              random.split(),
              code -> refusalCounts.merge(code, 1L, Long::sum)));
    }
  }

  static ClientOptions createTenant(LocalCluster cluster, Admin admin, String name) {
    admin.createTenant(name);
    return ClientOptions.of(
        cluster.getClientOptions().addresses(),
        admin.createToken(name, Principal.Role.ADMIN).secret());
  }

  /** The tenants begin with each of {@code abuses} in turn. */
  void start(List<Abuse> abuses) {
    for (HostileTenant tenant : tenants) {
      Abuse firstAbuse = abuses.get(tasks.size() % abuses.size());
      tasks.add(
          new FutureTask<>(
              () -> {
                tenant.runUntil(firstAbuse, abuses, () -> isDone);
                return tenant;
              }));
      Thread.startVirtualThread(tasks.getLast());
    }
  }

  /** Returns the number of steps that every tenant has ended. */
  int getMinStepCount() {
    return tenants.stream().mapToInt(HostileTenant::getStepCount).min().orElseThrow();
  }

  Map<ErrorCode, Long> getRefusalCounts() {
    return new TreeMap<>(refusalCounts);
  }

  void stop() throws InterruptedException, ExecutionException {
    isDone = true;
    for (FutureTask<?> task : tasks) {
      task.get();
    }
  }

  void removeTenants() {
    names.forEach(name -> admin.removeTenant(name, /* discardsUnread= */ true));
  }
}
