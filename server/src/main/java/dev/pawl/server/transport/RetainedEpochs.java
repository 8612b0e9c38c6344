package dev.pawl.server.transport;

import dev.pawl.protocol.NodeRequest.ClusterEpoch;
import dev.pawl.protocol.NodeRequest.SignedEpoch;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.wire.MalformedDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last epoch that this node or a peer signed with each cluster secret, kept in a file. An
 * obsolete node that has only a replaced secret can still verify one. A signature reveals no
 * secret, and cannot stop a node that has reached its epoch. Thread-safe.
 */
public final class RetainedEpochs {
  private static final Logger LOG = LoggerFactory.getLogger(RetainedEpochs.class);
  private static final int MAX_REPLACED_SECRET_COUNT = 64;

  /** The file's content, newest first. */
  public record Stored(List<SignedEpoch> epochs) {}

  private final Path file;
  private final List<String> secrets;
  private @Nullable ClusterEpoch storedEpoch;
  private List<SignedEpoch> storedPeerEpochs = List.of();
  private boolean hasLoggedFailure;
  private volatile List<SignedEpoch> epochsOfReplacedSecrets = List.of();

  public RetainedEpochs(Path dataDirectory, List<String> secrets) {
    this.file = dataDirectory.resolve("signed-epochs");
    this.secrets = secrets;
  }

  List<SignedEpoch> getEpochsOfReplacedSecrets() {
    return epochsOfReplacedSecrets;
  }

  /** Blocks to store what has changed. After a failure, the next call tries again. */
  synchronized void storeEpoch(
      long clusterId, @Nullable ClusterEpoch epoch, List<SignedEpoch> peerEpochs) {
    if (epoch == null || (epoch.equals(storedEpoch) && peerEpochs.equals(storedPeerEpochs))) {
      return;
    }
    try {
      Set<String> signatures = new HashSet<>();
      epochsOfReplacedSecrets =
          Stream.concat(readEpochs().stream(), peerEpochs.stream())
              .filter(signed -> signatures.add(HexFormat.of().formatHex(signed.signature())))
              .sorted(Comparator.comparingLong(signed -> -signed.epoch().version()))
              .filter(signed -> !Signatures.isAuthentic(secrets, clusterId, signed))
              .limit(MAX_REPLACED_SECRET_COUNT)
              .toList();
      Stream<SignedEpoch> current =
          secrets.stream().map(secret -> Signatures.signEpoch(secret, clusterId, epoch));
      Stored stored = new Stored(Stream.concat(current, epochsOfReplacedSecrets.stream()).toList());
      Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
      Files.write(
          temporaryFile,
          RecordCodec.encode(Stored.class, stored),
          StandardOpenOption.CREATE,
          StandardOpenOption.TRUNCATE_EXISTING,
          StandardOpenOption.SYNC);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      storedEpoch = epoch;
      storedPeerEpochs = peerEpochs;
      hasLoggedFailure = false;
    } catch (IOException e) {
      if (!hasLoggedFailure) {
        LOG.warn("Cannot update {}: {}", file, e.toString());
      }
      hasLoggedFailure = true;
    }
  }

  private List<SignedEpoch> readEpochs() throws IOException {
    try {
      return Files.exists(file)
          ? RecordCodec.decode(Stored.class, Files.readAllBytes(file)).epochs()
          : List.of();
    } catch (MalformedDataException e) {
      LOG.warn("{} is damaged, and is replaced: {}", file, e.getMessage());
      return List.of();
    }
  }
}
