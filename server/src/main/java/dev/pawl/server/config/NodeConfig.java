package dev.pawl.server.config;

import static dev.pawl.server.config.Settings.createIntegerParser;

import dev.pawl.protocol.NodeSpec;
import dev.pawl.protocol.values.ClusterFeature;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A node's configuration file. {@code docs/operations.md} describes each key.
 *
 * @param address where clients and peers reach the node
 * @param httpAddress where the HTTP API listens, or null for no HTTP API
 * @param runtimeDirectory the tmpfs for the restart marker, or null for the default
 * @param peers the addresses that the node uses until it has a catalog
 * @param clusterSecrets the one that the node presents, and then any other that it accepts; the
 *     same holds for {@code operatorTokens}
 */
public record NodeConfig(
    int nodeId,
    Address address,
    Address bindAddress,
    @Nullable Address httpAddress,
    String zone,
    Path dataDirectory,
    @Nullable Path runtimeDirectory,
    Map<Integer, Address> peers,
    List<String> clusterSecrets,
    List<String> operatorTokens,
    @Nullable TlsFiles tls,
    Resources resources,
    int replaceAfterSeconds,
    int maxClusterVersion) {
  private static final Address DEFAULT_ADDRESS = new Address("127.0.0.1", 7400);
  private static final int MAX_NODE_ID = 1_000_000;
  private static final int MIN_SECRET_LENGTH = 16;
  private static final int MAX_SECRET_LENGTH = 256;
  private static final int DEFAULT_REPLACE_AFTER_SECONDS = 25;

  /** Throws {@link IllegalArgumentException} for a missing, invalid or unknown key. */
  public static NodeConfig read(Path file) throws IOException {
    return parse(Settings.read(file));
  }

  /** Returns the options of the node's JVM. None contains white space. */
  public List<String> getJvmOptions() {
    List<String> options = new ArrayList<>(resources.getJvmOptions());
    // A restarted node looks there for crashes in machine code, and in its working directory.
    String errorFile = dataDirectory.toAbsolutePath() + "/hs_err_pid%p.log";
    if (errorFile.chars().noneMatch(Character::isWhitespace)) {
      options.add("-XX:ErrorFile=" + errorFile);
    }
    return options;
  }

  static NodeConfig parse(Settings settings) {
    Address address = settings.find("address", Address::parse).orElse(DEFAULT_ADDRESS);
    NodeConfig config =
        new NodeConfig(
            settings.require("node-id", createIntegerParser(1, MAX_NODE_ID)),
            address,
            settings.find("bind-address", Address::parse).orElse(address),
            settings.find("http-address", Address::parse).orElse(null),
            settings.find("zone", text -> text).orElse(""),
            settings.require("data-directory", settings::resolvePath),
            settings.find("runtime-directory", settings::resolvePath).orElse(null),
            settings.find("peers", NodeConfig::parsePeers).orElse(Map.of()),
            parseSecrets(settings, "cluster-secret"),
            parseSecrets(settings, "operator-token"),
            parseTls(settings),
            Resources.parse(settings),
            settings
                .find("replace-after-seconds", createIntegerParser(1, Integer.MAX_VALUE))
                .orElse(DEFAULT_REPLACE_AFTER_SECONDS),
            settings
                .find(
                    "max-cluster-version",
                    createIntegerParser(
                        ClusterFeature.FIRST_VERSION, ClusterFeature.LATEST_VERSION))
                .orElse(ClusterFeature.LATEST_VERSION));
    settings.refuseUnknownKeys();
    return config;
  }

  public NodeSpec toSpec() {
    return new NodeSpec(nodeId, address.toString(), zone);
  }

  /** Returns the base URL of the HTTP API, if the node has one. */
  public Optional<String> findHttpUrl() {
    return Optional.ofNullable(httpAddress)
        .map(value -> (tls == null ? "http://" : "https://") + value);
  }

  /** Leaves out the secrets. */
  @Override
  public String toString() {
    return "node " + nodeId + " at " + address;
  }

  private static @Nullable TlsFiles parseTls(Settings settings) {
    Optional<Path> certificate = settings.find("tls-certificate", settings::resolvePath);
    Optional<Path> privateKey = settings.find("tls-key", settings::resolvePath);
    Optional<Path> authority = settings.find("tls-ca-certificate", settings::resolvePath);
    if (certificate.isEmpty() && privateKey.isEmpty() && authority.isEmpty()) {
      return null;
    }
    if (certificate.isEmpty() || privateKey.isEmpty() || authority.isEmpty()) {
      throw settings.createError(
          "tls-certificate, tls-key and tls-ca-certificate must be set together");
    }
    return new TlsFiles(certificate.get(), privateKey.get(), authority.get());
  }

  private static Map<Integer, Address> parsePeers(String text) {
    Map<Integer, Address> peers = new TreeMap<>();
    for (String peer : Address.splitList(text)) {
      String[] parts = peer.split("@", 2);
      if (parts.length != 2) {
        throw new IllegalArgumentException("'" + peer + "' is not id@host:port");
      }
      peers.put(createIntegerParser(1, MAX_NODE_ID).apply(parts[0]), Address.parse(parts[1]));
    }
    return peers;
  }

  private static List<String> parseSecrets(Settings settings, String key) {
    String current = settings.require(key, NodeConfig::parseSecret);
    return settings
        .find("accepted-" + key, NodeConfig::parseSecret)
        .map(accepted -> List.of(current, accepted))
        .orElse(List.of(current));
  }

  private static String parseSecret(String text) {
    if (text.length() < MIN_SECRET_LENGTH || text.length() > MAX_SECRET_LENGTH) {
      throw new IllegalArgumentException(
          "its length %d is not in %d..%d"
              .formatted(text.length(), MIN_SECRET_LENGTH, MAX_SECRET_LENGTH));
    }
    return text;
  }
}
