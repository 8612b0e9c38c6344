package dev.pawl.server.transport;

import static dev.pawl.server.transport.TestNode.SECRET;
import static dev.pawl.server.transport.TestNode.createConfig;
import static dev.pawl.server.transport.TestNode.findFreeAddress;
import static dev.pawl.server.transport.TestNode.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.NodeRequest.ClusterEpoch;
import dev.pawl.server.config.Address;
import dev.pawl.server.config.CertificateValidity;
import dev.pawl.server.config.ClusterDirectory;
import dev.pawl.server.config.ClusterDirectory.NewNode;
import dev.pawl.server.config.TlsFiles;
import dev.pawl.server.local.Polling;
import dev.pawl.server.transport.TestNode.PeerFrame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class PeerLinkTest {
  private static final int LOOP_COUNT = 3;
  private static final byte[] FRAME = {1, 2, 3};

  private final List<TestNode> nodes = new ArrayList<>();

  @TempDir Path directory;

  @AfterEach
  void closeNodes() {
    nodes.forEach(TestNode::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversFramesOfAnySizeInOrder(boolean useTls) throws Exception {
    TlsFiles tls = useTls ? generateTlsFiles("cluster", "127.0.0.1") : null;
    TestNode sender = startNode(1, SECRET, tls, LOOP_COUNT);
    TestNode receiver = startNode(2, SECRET, tls, LOOP_COUNT);
    sender.clusterId = 77;
    sender.transport.setPeerAddress(2, receiver.address);
    Random random = new Random(1);
    List<byte[]> frames = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      byte[] frame = new byte[1 + random.nextInt(index % 50 == 0 ? 5 << 20 : 20_000)];
      random.nextBytes(frame);
      frames.add(frame);
      sender.transport.createPeerTransport(index % LOOP_COUNT).send(2, frame);
    }

    for (int index = 0; index < frames.size(); index++) {
      PeerFrame received = takeNext(receiver.peerFrames);
      assertThat(received)
          .extracting(PeerFrame::loopIndex, PeerFrame::fromNodeId, PeerFrame::clusterId)
          .containsExactly(index % LOOP_COUNT, 1, 77L);
      assertThat(Arrays.mismatch(received.frame(), frames.get(index))).isEqualTo(-1);
    }
  }

  @Test
  void learnsSendersAddressFromHandshake() throws Exception {
    TestNode first = startNode(1, SECRET, null, LOOP_COUNT);
    TestNode second = startNode(2, SECRET, null, LOOP_COUNT);
    sendFrame(first, second);
    takeNext(second.peerFrames);

    second.transport.createPeerTransport(0).send(1, FRAME);

    assertThat(takeNext(first.peerFrames).fromNodeId()).isEqualTo(2);
  }

  @Test
  void reportsClosedConnectionAndReconnects() throws Exception {
    TestNode sender = startNode(1, SECRET, null, LOOP_COUNT);
    TestNode receiver = startNode(2, SECRET, null, LOOP_COUNT);
    sendFrame(sender, receiver);
    takeNext(receiver.peerFrames);

    receiver.close();
    assertThat(takeNext(sender.disconnectedNodeIds)).isEqualTo(2);

    TestNode restarted = new TestNode(createConfig(2, receiver.address, SECRET, null), LOOP_COUNT);
    nodes.add(restarted);
    sendFrame(sender, restarted);
    assertThat(takeNext(restarted.peerFrames).frame()).isEqualTo(FRAME);

    sender.close();
    assertThat(takeNext(restarted.disconnectedNodeIds)).isEqualTo(1);
  }

  @Test
  void resetIsReportedOnBothNodesAndLaterFramesArrive() throws Exception {
    TestNode sender = startNode(1, SECRET, null, LOOP_COUNT);
    TestNode receiver = startNode(2, SECRET, null, LOOP_COUNT);
    sendFrame(sender, receiver);
    takeNext(receiver.peerFrames);

    sender.transport.createPeerTransport(0).resetConnection(2);

    assertThat(takeNext(sender.disconnectedNodeIds)).isEqualTo(2);
    assertThat(takeNext(receiver.disconnectedNodeIds)).isEqualTo(1);
    sendFrame(sender, receiver);
    assertThat(takeNext(receiver.peerFrames).frame()).isEqualTo(FRAME);
  }

  @Test
  void newAddressEndsTheConnectionToTheOldOne() throws Exception {
    TestNode sender = startNode(1, SECRET, null, LOOP_COUNT);
    TestNode old = startNode(2, SECRET, null, LOOP_COUNT);
    TestNode moved = startNode(2, SECRET, null, LOOP_COUNT);
    sendFrame(sender, old);
    takeNext(old.peerFrames);

    sender.transport.setPeerAddress(2, moved.address);

    assertThat(takeNext(sender.disconnectedNodeIds)).isEqualTo(2);
    sender.transport.createPeerTransport(0).send(2, FRAME);
    assertThat(takeNext(moved.peerFrames).frame()).isEqualTo(FRAME);
    assertThat(old.peerFrames).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cloneWithTheSameAddressDoesNotSupersedeTheProcessThatListensThere(boolean isCloneFirst)
      throws Exception {
    TestNode receiver = startNode(2, SECRET, null, LOOP_COUNT);
    TestNode original = startNode(1, SECRET, null, LOOP_COUNT);
    TestNode clone =
        new TestNode(
            new TransportConfig(
                1,
                original.address,
                findFreeAddress(),
                List.of(SECRET),
                null,
                1,
                TestNode.MAX_QUEUED_BYTES,
                60_000),
            LOOP_COUNT);
    nodes.add(clone);
    if (!isCloneFirst) {
      sendFrame(original, receiver);
      takeNext(receiver.peerFrames);
    }

    sendFrame(clone, receiver);

    assertThat(takeNext(clone.disconnectedNodeIds)).isEqualTo(2);
    assertThat(receiver.peerFrames).isEmpty();
    assertThat(receiver.disconnectedNodeIds).isEmpty();
  }

  @Test
  void processAtAnOldAddressDoesNotSupersedeTheRegisteredOne() throws Exception {
    TestNode receiver = startNode(2, SECRET, null, LOOP_COUNT);
    TestNode old = startNode(1, SECRET, null, LOOP_COUNT);
    TestNode moved = startNode(1, SECRET, null, LOOP_COUNT);
    receiver.transport.setPeerAddress(1, moved.address);
    sendFrame(moved, receiver);
    takeNext(receiver.peerFrames);

    sendFrame(old, receiver);

    assertThat(takeNext(old.disconnectedNodeIds)).isEqualTo(2);
    assertThat(receiver.peerFrames).isEmpty();
    assertThat(receiver.disconnectedNodeIds).isEmpty();
  }

  @Test
  void reportsRefusedConnection() throws Exception {
    TestNode sender = startNode(1, SECRET, null, LOOP_COUNT);
    sender.transport.setPeerAddress(2, findFreeAddress());

    sender.transport.createPeerTransport(0).send(2, FRAME);

    assertThat(takeNext(sender.disconnectedNodeIds)).isEqualTo(2);
  }

  @Test
  void closesConnectionToPeerThatStopsReading() throws Exception {
    TestNode sender = startNode(1, SECRET, null, LOOP_COUNT);
    TestNode receiver = startNode(2, SECRET, null, LOOP_COUNT);
    receiver.loopExecutor = _ -> {};
    sendFrame(sender, receiver);
    takeNext(receiver.peerFrames);
    byte[] frame = new byte[1 << 20];

    Polling.waitUntil(
        Duration.ofSeconds(30),
        () -> {
          for (int index = 0; index < 8; index++) {
            sender.transport.createPeerTransport(0).send(2, frame);
          }
          return !sender.disconnectedNodeIds.isEmpty();
        });

    assertThat(sender.disconnectedNodeIds).contains(2);
    assertThat(receiver.peerFrames.size()).as("MiB read past the stalled loops").isLessThan(32);
  }

  @Test
  void refusesDifferentSecret() throws Exception {
    assertRefused(startNode(1, SECRET, null, LOOP_COUNT), startNode(2, "other", null, LOOP_COUNT));
  }

  @Test
  void refusesDifferentLoopCount() throws Exception {
    assertRefused(startNode(1, SECRET, null, 2), startNode(2, SECRET, null, 3));
  }

  @Test
  void refusesUnexpectedNodeId() throws Exception {
    assertRefused(startNode(1, SECRET, null, LOOP_COUNT), startNode(3, SECRET, null, LOOP_COUNT));
  }

  @Test
  void refusesDifferentClusterId() throws Exception {
    TestNode sender = startNode(1, SECRET, null, LOOP_COUNT);
    TestNode receiver = startNode(2, SECRET, null, LOOP_COUNT);
    sender.clusterId = 1;
    receiver.clusterId = 2;
    assertRefused(sender, receiver);
  }

  @Test
  void refusesCertificateOfOtherAuthority() throws Exception {
    assertRefused(
        startNode(1, SECRET, generateTlsFiles("first", "127.0.0.1"), LOOP_COUNT),
        startNode(2, SECRET, generateTlsFiles("second", "127.0.0.1"), LOOP_COUNT));
  }

  @Test
  void refusesCertificateOfOtherHost() throws Exception {
    TlsFiles tls = generateTlsFiles("cluster", "node.example");
    assertRefused(startNode(1, SECRET, tls, LOOP_COUNT), startNode(2, SECRET, tls, LOOP_COUNT));
  }

  @Test
  void refusesPlaintextOnTlsPort() throws Exception {
    assertRefused(
        startNode(1, SECRET, null, LOOP_COUNT),
        startNode(2, SECRET, generateTlsFiles("cluster", "127.0.0.1"), LOOP_COUNT));
  }

  @Test
  void requiresTlsOnNonLoopbackAddress() throws Exception {
    Address wildcard = new Address("0.0.0.0", findFreeAddress().port());

    assertThatThrownBy(() -> nodes.add(new TestNode(createConfig(1, wildcard, SECRET, null), 2)))
        .hasMessageContaining("is not a loopback address, so it requires tls-certificate");
  }

  private static void assertRefused(TestNode sender, TestNode receiver) throws Exception {
    sendFrame(sender, receiver);

    assertThat(takeNext(sender.disconnectedNodeIds)).isEqualTo(2);
    assertThat(receiver.peerFrames).isEmpty();
  }

  /** Sends a frame to {@code receiver}, which {@code sender} takes for node 2. */
  @Test
  void nodeWithReplacedSecretReceivesEpoch() throws Exception {
    for (String secret : List.of(SECRET, "second secret")) {
      new RetainedEpochs(directory, List.of(secret))
          .storeEpoch(0, new ClusterEpoch(5, List.of(1)), List.of());
    }
    TestNode sender = startNodeWithRotatedSecret();
    TestNode obsolete = startNode(2, SECRET, null, LOOP_COUNT);

    // Each refusal presents the epoch of one replaced secret.
    for (int attempt = 0; attempt < 2; attempt++) {
      sendFrame(sender, obsolete);
      takeNext(sender.disconnectedNodeIds);
    }

    assertThat(takeNext(obsolete.presentedEpochs).version()).isEqualTo(5);
    assertThat(obsolete.peerFrames).isEmpty();
  }

  @Test
  void nodeAddedAfterRotationPresentsEpoch() throws Exception {
    new RetainedEpochs(directory, List.of(SECRET))
        .storeEpoch(0, new ClusterEpoch(5, List.of(1)), List.of());
    TestNode added = startNode(3, "rotated secret", null, LOOP_COUNT);
    TestNode member = startNodeWithRotatedSecret();
    member.transport.setPeerAddress(3, added.address);
    member.transport.createPeerTransport(0).send(3, FRAME);
    takeNext(added.peerFrames);
    Path addedDirectory = Files.createDirectory(directory.resolve("added"));
    added.transport.retainEpoch(new RetainedEpochs(addedDirectory, List.of("rotated secret")));
    TestNode obsolete = startNode(2, SECRET, null, LOOP_COUNT);

    sendFrame(added, obsolete);

    assertThat(takeNext(obsolete.presentedEpochs).version()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void nodeOfAReplacedAuthorityReceivesEpochOnlyWithAPinnedCertificate(
      boolean isPinned, boolean isSecretRotated) throws Exception {
    ClusterEpoch epoch = new ClusterEpoch(5, List.of(1));
    new RetainedEpochs(directory, List.of(SECRET)).storeEpoch(0, epoch, List.of());
    String secret = isSecretRotated ? "rotated secret" : SECRET;
    TlsFiles newFiles = generateTlsFiles("new", "127.0.0.1");
    TlsFiles oldFiles = generateTlsFiles("old", "127.0.0.1");
    TestNode sender = startNode(1, secret, newFiles, LOOP_COUNT);
    sender.transport.retainEpoch(new RetainedEpochs(directory, List.of(secret)));
    sender.fingerprints =
        List.of(CertificateValidity.read(isPinned ? oldFiles : newFiles).fingerprint());
    TestNode obsolete = startNode(2, SECRET, oldFiles, LOOP_COUNT);

    // Each refusal presents the epoch under one secret.
    for (int attempt = 0; attempt < 2; attempt++) {
      sendFrame(sender, obsolete);
      takeNext(sender.disconnectedNodeIds);
    }

    if (isPinned) {
      assertThat(takeNext(obsolete.presentedEpochs)).isNotNull();
    } else {
      assertThat(obsolete.presentedEpochs.poll(1, TimeUnit.SECONDS)).isNull();
    }
    assertThat(obsolete.peerFrames).isEmpty();
  }

  private TestNode startNodeWithRotatedSecret() throws IOException {
    TestNode node = startNode(1, "rotated secret", null, LOOP_COUNT);
    node.transport.retainEpoch(new RetainedEpochs(directory, List.of("rotated secret")));
    return node;
  }

  private static void sendFrame(TestNode sender, TestNode receiver) {
    sender.transport.setPeerAddress(2, receiver.address);
    sender.transport.createPeerTransport(0).send(2, FRAME);
  }

  private TestNode startNode(int nodeId, String secret, TlsFiles tls, int loopCount)
      throws IOException {
    nodes.add(new TestNode(createConfig(nodeId, findFreeAddress(), secret, tls), loopCount));
    return nodes.getLast();
  }

  private TlsFiles generateTlsFiles(String name, String host) throws IOException {
    return new ClusterDirectory(directory.resolve(name))
        .addNodes(List.of(new NewNode(new Address(host, 1), "", "data")), true, Map.of())
        .getFirst()
        .tls();
  }
}
