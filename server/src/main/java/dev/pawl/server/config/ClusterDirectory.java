package dev.pawl.server.config;

import dev.pawl.server.config.Certificates.KeyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The generated configuration of a cluster, whose nodes are numbered from 1.
 *
 * <pre>
 * client.properties    the operator's addresses and token
 * ca.pem, ca.key       the certificate authority, if the cluster uses TLS
 * config/node-N/       all that node N's machine needs: node.properties, node.pem, node.key, ca.pem
 * </pre>
 */
public record ClusterDirectory(Path root) {
  private static final int SECRET_BYTES = 32;
  private static final int CA_NAME_BYTES = 4;
  private static final String DEFAULT_DATA_DIRECTORY = "/var/lib/pawl";
  private static final String CA_CERTIFICATE = "ca.pem";
  private static final String NODE_CERTIFICATE = "node.pem";
  private static final String NODE_KEY = "node.key";

  /** The keys whose values differ between nodes, or that other files depend on. */
  private static final Set<String> GENERATED_KEYS =
      Set.of("node-id", "address", "zone", "peers", "operator-token");

  /**
   * A node to configure.
   *
   * @param dataDirectory a path of its own, or null for the one that the cluster's nodes share
   * @param httpAddress an address of its own, or null for the one that the cluster's nodes share
   */
  public record NewNode(
      Address address, String zone, @Nullable String dataDirectory, @Nullable Address httpAddress) {
    public NewNode(Address address, String zone, @Nullable String dataDirectory) {
      this(address, zone, dataDirectory, null);
    }
  }

  /** Returns whether a cluster has been configured here. */
  public boolean exists() {
    return Files.exists(getCredentialsFile());
  }

  public Credentials readCredentials() throws IOException {
    requireExists();
    return Credentials.read(getCredentialsFile());
  }

  public Path getConfigFile(int nodeId) {
    return getConfigDirectory(nodeId).resolve("node.properties");
  }

  /** Returns the directory that is copied to the node's machine. */
  public Path getConfigDirectory(int nodeId) {
    return root.resolve("config", "node-" + nodeId);
  }

  public List<NodeConfig> readNodeConfigs() throws IOException {
    requireExists();
    List<NodeConfig> configs = new ArrayList<>();
    for (int nodeId = 1; Files.exists(getConfigFile(nodeId)); nodeId++) {
      configs.add(NodeConfig.read(getConfigFile(nodeId)));
    }
    return configs;
  }

  /**
   * Configures nodes with the next ids. For a new cluster it generates the secrets first; in an
   * existing one the nodes get the settings of node 1. Nothing is written if a setting is invalid.
   *
   * @param useTls applies to a new cluster only
   * @param overrides keys of the nodes' configuration files
   */
  public List<NodeConfig> addNodes(
      List<NewNode> nodes, boolean useTls, Map<String, String> overrides) throws IOException {
    boolean isNew = !exists();
    List<Address> addresses = new ArrayList<>();
    if (!isNew) {
      readNodeConfigs().forEach(config -> addresses.add(config.address()));
    }
    int firstNodeId = addresses.size() + 1;
    for (NewNode node : nodes) {
      if (addresses.contains(node.address())) {
        throw new IllegalArgumentException("two nodes have the address " + node.address());
      }
      addresses.add(node.address());
    }
    Map<String, String> common = isNew ? generateCommonValues(useTls) : readCommonValues();
    overrides.forEach(
        (key, value) -> {
          if (GENERATED_KEYS.contains(key)) {
            throw new IllegalArgumentException(key + " is generated, and cannot be set");
          }
          common.put(key, value);
        });
    common.put("peers", formatPeers(addresses));

    List<Settings> files = new ArrayList<>();
    for (NewNode node : nodes) {
      files.add(createNodeSettings(firstNodeId + files.size(), node, common));
    }
    List<NodeConfig> configs = files.stream().map(NodeConfig::parse).toList();

    Files.createDirectories(root);
    NodeConfig first = configs.getFirst();
    if (isNew && first.tls() != null) {
      Certificates.writeAuthority(Secrets.generateHex(CA_NAME_BYTES), getAuthorityFiles());
    }
    for (int index = 0; index < configs.size(); index++) {
      writeNodeFiles(configs.get(index), files.get(index));
    }
    writeCredentials(addresses, first);
    return configs;
  }

  public void requireExists() throws IOException {
    if (!exists()) {
      throw new IOException(
          root
              + " holds no cluster, because it has no client.properties; 'pawl cluster up' and"
              + " 'pawl cluster init --output' create one");
    }
  }

  private Path getCredentialsFile() {
    return root.resolve("client.properties");
  }

  private KeyFiles getAuthorityFiles() {
    return new KeyFiles(root.resolve(CA_CERTIFICATE), root.resolve("ca.key"));
  }

  private static Map<String, String> generateCommonValues(boolean useTls) {
    Map<String, String> values = new TreeMap<>();
    values.put("data-directory", DEFAULT_DATA_DIRECTORY);
    values.put("cluster-secret", Secrets.generateHex(SECRET_BYTES));
    values.put("operator-token", Secrets.generateHex(SECRET_BYTES));
    if (useTls) {
      values.put("tls-certificate", NODE_CERTIFICATE);
      values.put("tls-key", NODE_KEY);
      values.put("tls-ca-certificate", CA_CERTIFICATE);
    }
    return values;
  }

  private Map<String, String> readCommonValues() throws IOException {
    Map<String, String> values = Settings.read(getConfigFile(1)).getValues();
    values.keySet().removeAll(Set.of("zone", "bind-address", "http-address"));
    return values;
  }

  private Settings createNodeSettings(int nodeId, NewNode node, Map<String, String> common) {
    Map<String, String> values = new TreeMap<>(common);
    values.put("node-id", Integer.toString(nodeId));
    values.put("address", node.address().toString());
    if (node.dataDirectory() != null) {
      values.put("data-directory", node.dataDirectory());
    }
    if (node.httpAddress() != null) {
      values.put("http-address", node.httpAddress().toString());
    }
    if (!node.zone().isEmpty()) {
      values.put("zone", node.zone());
    }
    // Written out, because every node must have the same count whatever its machine's cores.
    Path file = getConfigFile(nodeId);
    int loopCount = Resources.parse(new Settings(file, values)).loopCount();
    values.put("loop-count", Integer.toString(loopCount));
    return new Settings(file, values);
  }

  private void writeNodeFiles(NodeConfig config, Settings settings) throws IOException {
    Path directory = Files.createDirectories(getConfigDirectory(config.nodeId()));
    if (config.tls() != null) {
      Certificates.writeNodeCertificate(
          getAuthorityFiles(),
          config.nodeId(),
          config.address().host(),
          new KeyFiles(directory.resolve(NODE_CERTIFICATE), directory.resolve(NODE_KEY)));
      Files.copy(
          getAuthorityFiles().certificate(),
          directory.resolve(CA_CERTIFICATE),
          StandardCopyOption.REPLACE_EXISTING);
    }
    settings.write("Pawl node " + config.nodeId() + "; docs/operations.md describes the keys");
  }

  private void writeCredentials(List<Address> addresses, NodeConfig node) throws IOException {
    Map<String, String> values = new TreeMap<>();
    values.put(
        "address", addresses.stream().map(Address::toString).collect(Collectors.joining(",")));
    values.put("token", node.operatorToken());
    if (node.tls() != null) {
      values.put("ca-certificate", CA_CERTIFICATE);
    }
    new Settings(getCredentialsFile(), values).write("The operator's credentials");
  }

  private static String formatPeers(List<Address> addresses) {
    StringJoiner peers = new StringJoiner(",");
    for (int index = 0; index < addresses.size(); index++) {
      peers.add((index + 1) + "@" + addresses.get(index));
    }
    return peers.toString();
  }
}
