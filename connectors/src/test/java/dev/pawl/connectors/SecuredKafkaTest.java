package dev.pawl.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import dev.pawl.connectors.kafka.KafkaCluster;
import dev.pawl.connectors.kafka.Route;
import dev.pawl.connectors.sink.KafkaSink;
import dev.pawl.server.local.Ports;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.jose4j.jwk.JsonWebKeySet;
import org.jose4j.jwk.RsaJsonWebKey;
import org.jose4j.jwk.RsaJwkGenerator;
import org.jose4j.jws.JsonWebSignature;
import org.jose4j.jwt.JwtClaims;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs the connectors with an OAuth login, and with exactly the ACLs that the manual lists. */
@Tag("slow")
class SecuredKafkaTest extends ConnectorTestBase {
  private static final String OAUTH_CLASS_PREFIX =
      "org.apache.kafka.common.security.oauthbearer.OAuthBearer";

  private static String securedAddress;
  private static HttpServer tokenServer;

  @BeforeAll
  static void replaceBroker() throws Exception {
    RsaJsonWebKey key = RsaJwkGenerator.generateJwk(2048);
    key.setKeyId("test");
    startTokenServer(key);
    String keysUrl =
        "file:"
            + Files.writeString(directory.resolve("keys.json"), new JsonWebKeySet(key).toJson());
    securedAddress = "127.0.0.1:" + Ports.findFreeRange(1);
    List<String> jvmOptions = new ArrayList<>(ChildJvm.SMALL_FOOTPRINT);
    jvmOptions.add("-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=" + keysUrl);
    String security =
        """
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SECURED:SASL_PLAINTEXT
        listener.name.secured.sasl.enabled.mechanisms=OAUTHBEARER
        listener.name.secured.oauthbearer.sasl.jaas.config=%1$sLoginModule required;
        listener.name.secured.oauthbearer.sasl.server.callback.handler.class=%1$sValidatorCallbackHandler
        sasl.oauthbearer.jwks.endpoint.url=%2$s
        sasl.oauthbearer.expected.audience=kafka
        sasl.oauthbearer.expected.issuer=test
        authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
        super.users=User:ANONYMOUS
        """
            .formatted(OAUTH_CLASS_PREFIX, keysUrl);
    kafka.close();
    kafka =
        TestKafka.start(
            Files.createDirectory(directory.resolve("secured")),
            jvmOptions,
            config ->
                config.replace("listeners=", "listeners=SECURED://" + securedAddress + ",")
                    + security);
    kafka.createTopic("dead-letters", 1);
  }

  @AfterAll
  static void stopTokenServer() {
    tokenServer.stop(0);
  }

  @Test
  void sourceAndSinkNeedOnlyTheListedPermissions() throws Exception {
    Route route = createStream("secured");
    kafka.createTopic("inputs", 1);
    kafka.createTopic("outputs", 1);
    grantOperations(ResourceType.TOPIC, "inputs", AclOperation.READ);
    grantOperations(ResourceType.TOPIC, "dead-letters", AclOperation.WRITE);
    grantProgressTopic("pawl-offsets-in");
    grantOperations(ResourceType.GROUP, "in", AclOperation.READ);
    grantOperations(
        ResourceType.TOPIC,
        "outputs",
        AclOperation.READ,
        AclOperation.WRITE,
        AclOperation.DESCRIBE_CONFIGS);
    grantProgressTopic("pawl-cursor-out");
    grantOperations(ResourceType.TRANSACTIONAL_ID, "pawl-sink-out", AclOperation.WRITE);
    configureLogin("/token");

    startNamedSource("in", "inputs", "--stream=" + route);
    writeRounds("inputs", List.of(""), 1, 1);
    waitForRounds(route, 1);
    waitForCommitAtEnd("in", new TopicPartition("inputs", 0));
    startConnector("sink", "out", "outputs", "--stream=" + route);

    waitUntil("the sink has committed", () -> readUncommittedOutputs(route).isEmpty());
  }

  @Test
  void sourceOfACompactedTopicNeedsOnlyTheListedPermissions() throws Exception {
    Route route = createStream("compacted");
    createCompactedTopic("compacted");
    TopicPartition partition = new TopicPartition("compacted", 0);
    grantOperations(
        ResourceType.TOPIC, "compacted", AclOperation.READ, AclOperation.DESCRIBE_CONFIGS);
    grantOperations(ResourceType.TOPIC, "dead-letters", AclOperation.WRITE);
    grantProgressTopic("pawl-offsets-compacted");
    grantProgressTopic("pawl-checksums-compacted");
    grantOperations(ResourceType.GROUP, "compacted", AclOperation.READ);
    configureLogin("/token");
    String backupId = createBackup();
    try (var producer = kafka.getClients().createProducer(Map.of("transactional.id", "rounds"))) {
      producer.initTransactions();
      producer.beginTransaction();
      KafkaSink.commitRecords(producer, createRounds("compacted", 0, List.of(""), 1, 1));
    }
    writeRounds(partition, "", 2, 2);
    runSourceToEnd(partition, "--stream=" + route);
    // The second read then fetches the marker's batch.
    convertToVersion2(partition, "+");
    replaceTenant(backupId, "compacted");

    startSource("compacted", "--stream=" + route);

    waitForRounds(route, 1, 2);
  }

  @Test
  void failedLoginNamesItsCause() throws Exception {
    configureLogin("/missing");

    checkFailure(startNamedSource("refused", "inputs", "--route-by-key-prefix"), "404");
  }

  private void configureLogin(String tokenPath) {
    bootstrapServers = securedAddress;
    kafkaProperties +=
        """
        security.protocol=SASL_PLAINTEXT
        sasl.mechanism=OAUTHBEARER
        sasl.jaas.config=%1$sLoginModule required clientId="pawl" clientSecret="secret";
        sasl.login.callback.handler.class=%1$sLoginCallbackHandler
        sasl.oauthbearer.token.endpoint.url=http://127.0.0.1:%2$d%3$s
        """
            .formatted(OAUTH_CLASS_PREFIX, tokenServer.getAddress().getPort(), tokenPath);
  }

  private static void grantProgressTopic(String topic) {
    grantOperations(
        ResourceType.TOPIC,
        topic,
        AclOperation.CREATE,
        AclOperation.READ,
        AclOperation.WRITE,
        AclOperation.DESCRIBE_CONFIGS);
  }

  private static void grantOperations(ResourceType type, String name, AclOperation... operations) {
    ResourcePattern resource = new ResourcePattern(type, name, PatternType.LITERAL);
    List<AclBinding> bindings =
        Stream.of(operations)
            .map(
                operation ->
                    new AclBinding(
                        resource,
                        new AccessControlEntry(
                            "User:pawl", "*", operation, AclPermissionType.ALLOW)))
            .toList();
    KafkaCluster.await(kafka.getAdmin().createAcls(bindings).all());
  }

  private static void startTokenServer(RsaJsonWebKey key) throws Exception {
    JwtClaims claims = new JwtClaims();
    claims.setSubject("pawl");
    claims.setAudience("kafka");
    claims.setIssuer("test");
    claims.setIssuedAtToNow();
    claims.setExpirationTimeMinutesInTheFuture(60);
    JsonWebSignature token = new JsonWebSignature();
    token.setPayload(claims.toJson());
    token.setKey(key.getPrivateKey());
    token.setKeyIdHeaderValue(key.getKeyId());
    token.setAlgorithmHeaderValue("RS256");
    byte[] body =
        ("{\"access_token\":\"" + token.getCompactSerialization() + "\"}").getBytes(UTF_8);
    tokenServer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    tokenServer.createContext(
        "/token",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          }
        });
    tokenServer.start();
  }
}
