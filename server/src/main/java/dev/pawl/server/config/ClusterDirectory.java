package dev.pawl.server.config;

import static java.util.Objects.requireNonNull;

import dev.pawl.server.config.Certificates.KeyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The generated configuration of a cluster, whose nodes are numbered from 1.
 *
 * <pre>
 * client.properties    the operator's addresses and token
 * ca.pem, ca.key       the certificate authority, if the cluster uses TLS
 * config/node-N/       all that node N's machine needs: node.properties, node.pem, node.key, ca.pem
 * config/node-N/removed  exists once node N has been removed from the cluster
 * last-node-id         the highest id that was ever configured
 * </pre>
 */
public record ClusterDirectory(Path root) {
  /** The {@code loop-count} of a cluster that {@code pawl cluster init} creates. */
  public static final String DEFAULT_LOOP_COUNT = "4";

  private static final int SECRET_BYTES = 32;
  private static final int CA_NAME_BYTES = 4;
  private static final String DEFAULT_DATA_DIRECTORY = "/var/lib/pawl";
  private static final String CREDENTIALS_COMMENT = "The operator's credentials";
  private static final String CONFIG_DIRECTORY = "config";
  private static final String LAST_NODE_ID = "last-node-id";
  private static final Pattern NODE_DIRECTORY = Pattern.compile("node-([1-9][0-9]{0,6})");
  private static final Set<String> HOSTS_OF_EVERY_MACHINE =
      Set.of("0.0.0.0", "::", "127.0.0.1", "::1", "localhost");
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
    return root.resolve(CONFIG_DIRECTORY, "node-" + nodeId);
  }

  /** Reads the files in the order of their ids. Those of some nodes may have been deleted. */
  public List<NodeConfig> readNodeConfigs() throws IOException {
    requireExists();
    List<NodeConfig> configs = new ArrayList<>();
    for (int nodeId : listNodeIds()) {
      if (Files.exists(getConfigFile(nodeId))) {
        configs.add(NodeConfig.read(getConfigFile(nodeId)));
      }
    }
    return configs;
  }

  /** Like {@link #readNodeConfigs}, without the nodes that {@link #removeNodes} has marked. */
  public List<NodeConfig> readMemberConfigs() throws IOException {
    return readNodeConfigs().stream().filter(config -> !isRemoved(config.nodeId())).toList();
  }

  /**
   * Configures nodes with ids that were never used. For a new cluster it generates the secrets
   * first; in an existing one the nodes get the settings of the first node that accepts the
   * operator's token. Nothing is written if a setting is invalid, and no node's file is ever
   * replaced.
   *
   * @param useTls applies to a new cluster only
   * @param overrides keys of the nodes' configuration files
   */
  public List<NodeConfig> addNodes(
      List<NewNode> nodes, boolean useTls, Map<String, String> overrides) throws IOException {
    boolean isNew = !exists();
    if (isNew && (!listNodeIds().isEmpty() || Files.exists(getAuthorityFiles().privateKey()))) {
      throw new IOException(
          root
              + " has the files of a cluster, but no client.properties; restore that file, or"
              + " choose an empty directory for a new cluster");
    }
    List<NodeConfig> existing = isNew ? List.of() : readNodeConfigs();
    if (!isNew && existing.isEmpty()) {
      throw new IOException(
          "new nodes take their secrets and settings from an existing one, but "
              + root.resolve(CONFIG_DIRECTORY)
              + " has none; copy a node's directory back there");
    }
    int firstNodeId = getNextNodeId();
    Map<Integer, Address> peers = new TreeMap<>();
    existing.stream()
        .filter(config -> !isRemoved(config.nodeId()))
        .forEach(config -> peers.put(config.nodeId(), config.address()));
    for (int index = 0; index < nodes.size(); index++) {
      Address address = nodes.get(index).address();
      if (peers.containsValue(address)) {
        throw new IllegalArgumentException("two nodes have the address " + address);
      }
      peers.put(firstNodeId + index, address);
    }
    NodeConfig template = isNew ? null : selectTemplate(existing);
    Map<String, String> common =
        template == null ? generateCommonValues(useTls) : readCommonValues(template);
    overrides.forEach(
        (key, value) -> {
          if (GENERATED_KEYS.contains(key)) {
            throw new IllegalArgumentException(key + " is generated, and cannot be set");
          }
          common.put(key, value);
        });
    common.put("peers", formatPeers(peers));

    List<Settings> files = new ArrayList<>();
    for (NewNode node : nodes) {
      Map<String, String> values = new TreeMap<>(common);
      if (template != null) {
        inheritListenAddresses(template, node, values);
      }
      files.add(createNodeSettings(firstNodeId + files.size(), node, values));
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
    Files.writeString(root.resolve(LAST_NODE_ID), configs.getLast().nodeId() + "\n");
    Set<Address> addresses = new LinkedHashSet<>(isNew ? List.of() : readCredentials().addresses());
    addresses.addAll(peers.values());
    if (isNew) {
      writeCredentials(List.copyOf(addresses), first);
    } else {
      updateAddresses(addresses);
    }
    return configs;
  }

  /**
   * Lists all nodes in a file whose {@code peers} has only its own. With a disk from before the
   * cluster grew, that node would otherwise ask no other before it leads.
   *
   * @return the files that have changed
   */
  public List<Path> addPeersToSoleNode() throws IOException {
    List<Path> changedFiles = new ArrayList<>();
    List<NodeConfig> configs = readMemberConfigs();
    Map<Integer, Address> peers = new TreeMap<>();
    configs.forEach(config -> peers.put(config.nodeId(), config.address()));
    for (NodeConfig config : configs) {
      if (peers.size() > 1 && Set.of(config.nodeId()).containsAll(config.peers().keySet())) {
        Settings.read(getConfigFile(config.nodeId()))
            .with("peers", formatPeers(peers))
            .write(formatComment(config));
        changedFiles.add(getConfigFile(config.nodeId()));
      }
    }
    return changedFiles;
  }

  private static String formatComment(NodeConfig config) {
    return "Pawl node " + config.nodeId() + "; docs/operations.md describes the keys";
  }

  public int getNextNodeId() throws IOException {
    return exists() ? findLastNodeId(readNodeConfigs()) + 1 : 1;
  }

  /**
   * Returns the addresses of this cluster's nodes. The credentials supply those of nodes whose
   * files are elsewhere, unless they contradict the files, as a copy's do that still list the
   * original.
   */
  public List<Address> listNodeAddresses() throws IOException {
    List<Address> configured = readMemberConfigs().stream().map(NodeConfig::address).toList();
    List<Address> listed = readCredentials().addresses();
    return configured.isEmpty()
            || (listed.containsAll(configured)
                && listed.size() <= findLastNodeId(readNodeConfigs()))
        ? listed
        : configured;
  }

  /**
   * Puts a node's new address into the credentials, and into its files if they are here. The
   * credentials keep no other address than those in {@code nodeAddresses}.
   */
  public void setAddress(int nodeId, Address address, List<Address> nodeAddresses)
      throws IOException {
    Set<Address> addresses = new LinkedHashSet<>(nodeAddresses);
    Settings settings = prepareAddressChange(nodeId, address);
    Path file = getConfigFile(nodeId);
    if (Files.exists(file)) {
      addresses.remove(NodeConfig.read(file).address());
    }
    if (settings != null) {
      writeNodeFiles(NodeConfig.parse(settings), settings);
    }
    addresses.add(address);
    updateAddresses(addresses);
  }

  /** Throws if {@link #setAddress} would refuse these arguments, and writes nothing. */
  public void validateAddressChange(int nodeId, Address address) throws IOException {
    prepareAddressChange(nodeId, address);
  }

  /** Returns the node's new settings, or null if its file is elsewhere or has {@code address}. */
  private @Nullable Settings prepareAddressChange(int nodeId, Address address) throws IOException {
    Path file = getConfigFile(nodeId);
    if (!Files.exists(file) || NodeConfig.read(file).address().equals(address)) {
      return null;
    }
    Settings settings = Settings.read(file).with("address", address.toString());
    requireTrustedAuthority(NodeConfig.parse(settings));
    return settings;
  }

  /**
   * Drops the addresses of removed nodes from the credentials. A copy of the cluster may later run
   * at one of them, and would accept the same token.
   *
   * @param memberAddresses the cluster's addresses before the removal, by node id. A node that it
   *     lacks was removed earlier, and has the address in its file
   * @throws IOException also if the credentials would have no address left
   */
  public void removeNodes(List<Integer> nodeIds, Map<Integer, Address> memberAddresses)
      throws IOException {
    List<NodeConfig> configs = readNodeConfigs();
    Map<Integer, Address> addressesById = new TreeMap<>();
    readMemberConfigs().forEach(config -> addressesById.put(config.nodeId(), config.address()));
    addressesById.putAll(memberAddresses);
    addressesById.keySet().retainAll(nodeIds);
    Set<Address> removed = new LinkedHashSet<>(addressesById.values());
    memberAddresses.forEach(
        (nodeId, address) -> {
          if (!nodeIds.contains(nodeId)) {
            removed.remove(address);
          }
        });
    List<Address> remaining =
        readCredentials().addresses().stream().filter(it -> !removed.contains(it)).toList();
    if (remaining.isEmpty()) {
      throw new IOException(getCredentialsFile() + " lists no other node");
    }
    // In a directory of release 0.1.0, the number of addresses has been the highest id.
    Files.writeString(root.resolve(LAST_NODE_ID), findLastNodeId(configs) + "\n");
    for (int nodeId : nodeIds) {
      if (Files.exists(getConfigFile(nodeId))) {
        Files.writeString(getRemovalMarker(nodeId), "");
      }
    }
    updateAddresses(remaining);
  }

  private boolean isRemoved(int nodeId) {
    return Files.exists(getRemovalMarker(nodeId));
  }

  private Path getRemovalMarker(int nodeId) {
    return getConfigDirectory(nodeId).resolve("removed");
  }

  private void updateAddresses(Collection<Address> addresses) throws IOException {
    Settings.read(getCredentialsFile())
        .with("address", formatAddresses(addresses))
        .updateFile(CREDENTIALS_COMMENT);
  }

  public void requireExists() throws IOException {
    if (!exists()) {
      throw new IOException(
          root
              + " holds no cluster, because it has no client.properties; 'pawl cluster up' and"
              + " 'pawl cluster init --output' create one");
    }
  }

  private List<Integer> listNodeIds() throws IOException {
    if (!Files.isDirectory(root.resolve(CONFIG_DIRECTORY))) {
      return List.of();
    }
    try (Stream<Path> directories = Files.list(root.resolve(CONFIG_DIRECTORY))) {
      return directories
          .map(directory -> NODE_DIRECTORY.matcher(String.valueOf(directory.getFileName())))
          .filter(Matcher::matches)
          .map(name -> Integer.valueOf(requireNonNull(name.group(1))))
          .sorted()
          .toList();
    }
  }

  /** A node may run although its files were moved away, so no single source is enough. */
  private int findLastNodeId(List<NodeConfig> configs) throws IOException {
    Path file = root.resolve(LAST_NODE_ID);
    List<Integer> ids = new ArrayList<>(listNodeIds());
    configs.forEach(config -> ids.addAll(config.peers().keySet()));
    // Release 0.1.0 wrote no such file, but one address for each id.
    ids.add(
        Files.exists(file)
            ? Integer.parseInt(Files.readString(file).strip())
            : readCredentials().addresses().size());
    return Collections.max(ids);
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

  /** The file of a removed node keeps the secrets that a later rotation has replaced. */
  private NodeConfig selectTemplate(List<NodeConfig> configs) throws IOException {
    String token = readCredentials().token();
    List<NodeConfig> candidates =
        configs.stream().filter(config -> config.operatorTokens().contains(token)).toList();
    if (candidates.isEmpty()) {
      throw new IOException(
          "no node.properties in %s has the token of %s; copy a running node's directory there, or correct the token"
              .formatted(root.resolve(CONFIG_DIRECTORY), getCredentialsFile()));
    }
    NodeConfig template = candidates.getFirst();
    for (NodeConfig other : candidates) {
      if (!other.clusterSecrets().equals(template.clusterSecrets())
          || !other.operatorTokens().equals(template.operatorTokens())) {
        throw new IOException(
            "%s and %s have different secrets; finish the rotation, and delete the directories of removed nodes"
                .formatted(getConfigFile(template.nodeId()), getConfigFile(other.nodeId())));
      }
    }
    for (NodeConfig candidate : candidates) {
      requireTrustedAuthority(candidate);
    }
    return template;
  }

  /** Refuses to issue certificates from an authority that a rotation has replaced. */
  private void requireTrustedAuthority(NodeConfig config) throws IOException {
    TlsFiles tls = config.tls();
    Path authority = getAuthorityFiles().certificate();
    if (tls != null
        && Files.exists(tls.caCertificate())
        && !Certificates.containsCertificate(tls.caCertificate(), authority)) {
      throw new IOException(
          "%s lacks the authority in %s; put the current ca.pem and ca.key in %s, and update or delete outdated node directories"
              .formatted(tls.caCertificate(), authority, root));
    }
  }

  private Map<String, String> readCommonValues(NodeConfig template) throws IOException {
    Map<String, String> values = Settings.read(getConfigFile(template.nodeId())).getValues();
    values.keySet().removeAll(Set.of("zone", "bind-address", "http-address"));
    return values;
  }

  /** Makes {@code node} listen as {@code template} does, where nothing else is given. */
  private static void inheritListenAddresses(
      NodeConfig template, NewNode node, Map<String, String> values) {
    if (!template.bindAddress().equals(template.address())) {
      values.computeIfAbsent(
          "bind-address", key -> translate(key, template.bindAddress(), template, node));
    }
    Address httpAddress = template.httpAddress();
    if (httpAddress != null && node.httpAddress() == null) {
      values.computeIfAbsent("http-address", key -> translate(key, httpAddress, template, node));
    }
  }

  /** Replaces the host and the port of {@code template} by those of {@code node}. */
  private static String translate(String key, Address address, NodeConfig template, NewNode node) {
    Address own = template.address();
    boolean isOwnHost = address.host().equals(own.host());
    if (!isOwnHost && !HOSTS_OF_EVERY_MACHINE.contains(address.host())) {
      throw new IllegalArgumentException(
          "node %d has %s %s, which names its own machine; pass --set %s=HOST:PORT"
              .formatted(template.nodeId(), key, address, key));
    }
    return new Address(
            isOwnHost ? node.address().host() : address.host(),
            address.port() == own.port() ? node.address().port() : address.port())
        .toString();
  }

  private Settings createNodeSettings(int nodeId, NewNode node, Map<String, String> values) {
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
    settings.write(formatComment(config));
  }

  private void writeCredentials(List<Address> addresses, NodeConfig node) throws IOException {
    Map<String, String> values = new TreeMap<>();
    values.put("address", formatAddresses(addresses));
    values.put("token", node.operatorTokens().getFirst());
    if (node.tls() != null) {
      values.put("ca-certificate", CA_CERTIFICATE);
    }
    new Settings(getCredentialsFile(), values).write(CREDENTIALS_COMMENT);
  }

  private static String formatAddresses(Collection<Address> addresses) {
    return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
  }

  private static String formatPeers(Map<Integer, Address> peers) {
    return peers.entrySet().stream()
        .map(peer -> peer.getKey() + "@" + peer.getValue())
        .collect(Collectors.joining(","));
  }
}
