package dev.pawl.backup.repository;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;

import com.sun.net.httpserver.HttpServer;
import dev.pawl.protocol.PawlException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.ProcessCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

@Tag("slow")
class ObjectStoreTest {
  /** Exceeds one page of an S3 listing. */
  private static final int OBJECT_COUNT = 1_010;

  private static final String ROLE_RESPONSE =
      """
      <AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult>
        <Credentials>
          <AccessKeyId>ROLEKEY</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
          <SessionToken>token</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration>
        </Credentials>
        <AssumedRoleUser><Arn>arn:aws:sts::123456789012:assumed-role/backup/pawl</Arn></AssumedRoleUser>
      </AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>
      """;

  @TempDir Path directory;

  @Test
  void directoryStoresObjects() {
    checkStore(directory.resolve("new/target").toString(), 10);
  }

  @Test
  void refusesOtherSchemes() {
    for (String target :
        List.of(
            "",
            "s3://",
            "gs://bucket/prefix",
            "s3:/bucket",
            "s3:bucket",
            "S3://bucket",
            " s3:/bucket",
            "s3//bucket")) {
      assertThatThrownBy(() -> ObjectStore.open(target)).isInstanceOf(PawlException.class);
    }
  }

  @Test
  @Timeout(300)
  void s3ServerStoresObjects() throws Exception {
    Properties savedProperties = (Properties) System.getProperties().clone();
    Process server = startSeaweedFs();
    try {
      createBucket("bucket");

      checkStore("s3://bucket/some/prefix", OBJECT_COUNT);
      checkVersionedBucket();
      checkLockedBucket();
      try (ObjectStore store = ObjectStore.open("s3://missing/prefix")) {
        assertThatThrownBy(() -> store.listNames("data/"))
            .hasMessageContaining("s3://missing/prefix");
      }
    } finally {
      server.destroyForcibly().waitFor();
      System.setProperties(savedProperties);
    }
  }

  @Test
  void uploadHasTheChecksumThatObjectLockRequires() throws IOException {
    Properties savedProperties = (Properties) System.getProperties().clone();
    List<String> checksums = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          checksums.addAll(exchange.getRequestHeaders().getOrDefault("Content-MD5", List.of()));
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    server.start();
    configureSdk(server.getAddress().getPort());
    try (ObjectStore store = ObjectStore.open("s3://locked")) {
      store.writeObject("data/1", "abc".getBytes(UTF_8));
    } finally {
      server.stop(0);
      System.setProperties(savedProperties);
    }

    assertThat(checksums).containsExactly("kAFQmDzST7DWlj99KOF/cg==");
  }

  @Test
  void signsWithTheKeyOfAnAssumedRole() throws IOException {
    Properties savedProperties = (Properties) System.getProperties().clone();
    List<String> authorizations = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          authorizations.addAll(
              exchange.getRequestHeaders().getOrDefault("Authorization", List.of()));
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(200, 0);
          if (exchange.getRequestMethod().equals("POST")) {
            exchange.getResponseBody().write(ROLE_RESPONSE.getBytes(UTF_8));
          }
          exchange.close();
        });
    server.start();
    configureSdk(server.getAddress().getPort());
    System.clearProperty("aws.accessKeyId");
    System.setProperty("aws.roleArn", "arn:aws:iam::123456789012:role/backup");
    System.setProperty(
        "aws.webIdentityTokenFile",
        Files.writeString(directory.resolve("token"), "token").toString());
    try (ObjectStore store = ObjectStore.open("s3://bucket")) {
      store.writeObject("data/1", new byte[1]);
    } finally {
      server.stop(0);
      System.setProperties(savedProperties);
    }

    assertThat(authorizations).singleElement().asString().contains("Credential=ROLEKEY/");
  }

  @Test
  void failureOfACredentialProcessIsAnIoError() throws IOException {
    Properties savedProperties = (Properties) System.getProperties().clone();
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      configureSdk(socket.getLocalPort());
      try (ObjectStore store =
          new S3Store(
              "s3://bucket",
              builder ->
                  builder.credentialsProvider(
                      ProcessCredentialsProvider.builder().command(List.of("false")).build()))) {
        List<ThrowingCallable> calls =
            List.of(
                () -> store.writeObject("data/1", new byte[1]),
                () -> store.readObject("data/1"),
                () -> store.listNames("data/"),
                () -> store.deleteObject("data/1"));

        calls.forEach(call -> assertThatThrownBy(call).isInstanceOf(UncheckedIOException.class));
      }
    } finally {
      System.setProperties(savedProperties);
    }
  }

  private static void configureSdk(int port) {
    System.setProperty("aws.endpointUrl", "http://127.0.0.1:" + port);
    System.setProperty("aws.region", "us-east-1");
    System.setProperty("aws.disableEc2Metadata", "true");
    System.setProperty("aws.accessKeyId", "key");
    System.setProperty("aws.secretAccessKey", "secret");
  }

  private static void checkVersionedBucket() throws InterruptedException {
    createBucket("versioned");
    try (S3Client client = S3Client.builder().forcePathStyle(true).build();
        ObjectStore store = ObjectStore.open("s3://versioned")) {
      client.putBucketVersioning(
          request ->
              request
                  .bucket("versioned")
                  .versioningConfiguration(configuration -> configuration.status("Enabled")));
      store.writeObject("data/1", new byte[1]);
      store.writeObject("data/10", new byte[1]);

      store.writeObject("data/2", new byte[1]);
      client.deleteObject(request -> request.bucket("versioned").key("data/2"));

      store.writeObject("data/3", new byte[1]);

      store.deleteObject("data/1");
      store.deleteUnlessLocked("data/3");
      store.purgeDeletedObjects("data/", _ -> true);

      assertThat(client.listObjectVersions(request -> request.bucket("versioned")).versions())
          .extracting(version -> version.key())
          .containsExactly("data/10");
    }
  }

  private static void checkLockedBucket() {
    try (S3Client client = S3Client.builder().forcePathStyle(true).build();
        ObjectStore store = ObjectStore.open("s3://locked")) {
      client.createBucket(request -> request.bucket("locked").objectLockEnabledForBucket(true));
      client.putObjectLockConfiguration(
          request ->
              request
                  .bucket("locked")
                  .objectLockConfiguration(
                      lock ->
                          lock.objectLockEnabled("Enabled")
                              .rule(
                                  rule ->
                                      rule.defaultRetention(it -> it.mode("COMPLIANCE").days(1)))));
      store.writeObject("manifests/1", new byte[1]);

      assertThatThrownBy(() -> store.deleteUnlessLocked("manifests/1"))
          .isInstanceOf(UncheckedIOException.class);

      assertThat(store.readObject("manifests/1")).hasSize(1);
    }
  }

  private static void checkStore(String target, int objectCount) {
    try (ObjectStore store = ObjectStore.open(target)) {
      assertThat(store.listNames("data/")).isEmpty();
      List<String> names =
          IntStream.range(0, objectCount).mapToObj(index -> "data/" + index).toList();

      new Workers(8).runAll(names, name -> store.writeObject(name, name.getBytes(UTF_8)));
      store.writeObject("manifests/empty", new byte[0]);
      store.deleteObject("data/0");
      store.deleteObject("data/0");

      assertThat(store.listNames("data/"))
          .containsExactlyInAnyOrderElementsOf(names.subList(1, objectCount));
      assertThat(store.readObject("data/0")).isNull();
      assertThat(store.readObject("data/7")).asString(UTF_8).isEqualTo("data/7");
      assertThat(store.readObject("manifests/empty")).isEmpty();
    }
  }

  /** Starts a server that requires signed requests, and points the SDK to it. */
  private Process startSeaweedFs() throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-s3",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=40",
                "-s3.port.iceberg=0"));
    List<ServerSocket> sockets = new ArrayList<>();
    for (String service : List.of("s3", "master", "volume", "filer")) {
      for (String option : List.of(".port=", ".port.grpc=")) {
        sockets.add(new ServerSocket(0));
        command.add("-" + service + option + sockets.getLast().getLocalPort());
      }
    }
    configureSdk(sockets.getFirst().getLocalPort());
    for (ServerSocket socket : sockets) {
      socket.close();
    }
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile());
    builder
        .environment()
        .putAll(Map.of("AWS_ACCESS_KEY_ID", "key", "AWS_SECRET_ACCESS_KEY", "secret"));
    try {
      return builder.start();
    } catch (IOException e) {
      assertThat(System.getenv("CI")).withFailMessage(e.getMessage()).isNull();
      return abort("SKIPPED: " + e.getMessage());
    }
  }

  /** Retries until the server has started. */
  private static void createBucket(String bucket) throws InterruptedException {
    try (S3Client client = S3Client.builder().forcePathStyle(true).build()) {
      while (true) {
        try {
          client.createBucket(request -> request.bucket(bucket));
          return;
        } catch (SdkException _) {
          Thread.sleep(200);
        }
      }
    }
  }
}
