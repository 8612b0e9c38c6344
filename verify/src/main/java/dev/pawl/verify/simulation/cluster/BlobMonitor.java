package dev.pawl.verify.simulation.cluster;

import static java.util.Objects.requireNonNull;

import dev.pawl.control.blob.StreamHosts;
import dev.pawl.control.catalog.Catalog;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.wire.Sha256;
import dev.pawl.storage.simulated.SimulatedDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares the blobs on the disks with those that the newest committed catalog names. */
public final class BlobMonitor {
  private static final Path DIRECTORY = SimulatedDisk.DIRECTORY.resolve("data/blobs");
  private static final int REQUIRED_COPY_COUNT = 2;

  private final Cluster cluster;

  /** The blobs that a fault of its disk has taken from each machine, and that it still lacks. */
  private final Map<Machine, Set<String>> lostHashesByMachine = new HashMap<>();

  private Catalog catalog = Catalog.EMPTY;
  private boolean isLossAllowed;

  BlobMonitor(Cluster cluster) {
    this.cluster = cluster;
  }

  /** For a run that exceeds the fault bound. */
  public void allowLoss() {
    isLossAllowed = true;
  }

  /** Call it just before the machine's disk is emptied, rolled back or damaged. */
  void onDataLost(Machine machine) {
    lostHashesByMachine.computeIfAbsent(machine, _ -> new HashSet<>()).addAll(listFiles(machine));
  }

  /** Checks that each blob is on a member's disk, and on two unless a fault has taken one. */
  void checkCopies() {
    updateCatalog();
    if (isLossAllowed || !catalog.isEnabled(ClusterFeature.BLOBS)) {
      return;
    }
    Map<Machine, Set<String>> filesByMachine = new LinkedHashMap<>();
    cluster.getMachines().forEach(machine -> filesByMachine.put(machine, listFiles(machine)));
    for (String sha256 : catalog.getReferencedBinaries()) {
      List<Machine> holders = new ArrayList<>();
      int lostCount = 0;
      for (Machine machine : cluster.getMachines()) {
        Set<String> lostHashes = lostHashesByMachine.computeIfAbsent(machine, _ -> new HashSet<>());
        if (requireNonNull(filesByMachine.get(machine)).contains(sha256)) {
          holders.add(machine);
          if (!machine.hasFlippedBit()) {
            lostHashes.remove(sha256);
          }
        } else if (lostHashes.contains(sha256)) {
          lostCount++;
        }
      }
      Invariant.BLOBS_ARE_DURABLE.require(
          catalog.findBinary(sha256) != null
              || (holders.stream().anyMatch(this::isMember)
                  && holders.size() + lostCount >= REQUIRED_COPY_COUNT),
          "version %d of the catalog names blob %s, which only %s have",
          catalog.getVersion(),
          sha256,
          holders);
    }
  }

  /** Returns how a member's files differ from the blobs that it needs, or null if none does. */
  public @Nullable String findDifference() {
    updateCatalog();
    boolean hasBlobs = catalog.isEnabled(ClusterFeature.BLOBS);
    if (hasBlobs && !catalog.getBinaries().isEmpty()) {
      return "the catalog still has binaries";
    }
    for (Machine machine : cluster.getMachines()) {
      Set<String> expected = hasBlobs ? listNeededHashes(machine.getId()) : Set.of();
      if (isMember(machine) && !listFiles(machine).equals(expected)) {
        return "%s has the files %s, but needs %s".formatted(machine, listFiles(machine), expected);
      }
    }
    return null;
  }

  public boolean isOnAnyMember(byte[] content) {
    String sha256 = Sha256.computeHex(content);
    return cluster.getMachines().stream()
        .anyMatch(it -> isMember(it) && listFiles(it).contains(sha256));
  }

  private Set<String> listNeededHashes(int nodeId) {
    boolean isVoter = catalog.getAssignment(Routing.CATALOG_GROUP).getHostIds().contains(nodeId);
    return catalog.getStreams().stream()
        .filter(
            row -> isVoter || StreamHosts.listHostIds(catalog, row.definition()).contains(nodeId))
        .flatMap(row -> row.listBinaryHashes().stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private void updateCatalog() {
    for (Machine machine : cluster.getMachines()) {
      NodeProcess process = machine.findProcess();
      if (process != null && process.getNode().getCatalog().getVersion() > catalog.getVersion()) {
        catalog = process.getNode().getCatalog();
      }
    }
  }

  private boolean isMember(Machine machine) {
    return catalog.getNodes().stream().anyMatch(node -> node.getId() == machine.getId());
  }

  private static Set<String> listFiles(Machine machine) {
    return machine.getDisk().listFiles(DIRECTORY).stream()
        .map(path -> String.valueOf(path.getFileName()))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
