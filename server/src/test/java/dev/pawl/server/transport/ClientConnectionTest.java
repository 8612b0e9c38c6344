package dev.pawl.server.transport;

import static dev.pawl.server.transport.TestNode.TOKEN;
import static dev.pawl.server.transport.TestNode.findFreeAddress;
import static dev.pawl.server.transport.TestNode.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.RevokeToken;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.ClusterEpoch;
import dev.pawl.protocol.NodeRequest.GetRouting;
import dev.pawl.protocol.NodeRequest.Hello;
import dev.pawl.protocol.NodeRequest.Ping;
import dev.pawl.protocol.NodeRequest.SignedEpoch;
import dev.pawl.protocol.NodeRequest.Welcome;
import dev.pawl.protocol.PartitionRequest.GetSourceEpoch;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.Incarnation;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.server.config.Address;
import dev.pawl.server.local.Polling;
import dev.pawl.testing.ExpectedFailure;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ClientConnectionTest {
  private static final byte[] REQUEST = Frames.encodeCall(2, Frames.NO_GROUP, new GetRouting());
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Principal SENDER = new Principal(7, Principal.Role.SEND);

  private TestNode node;
  private Socket socket;

  @BeforeEach
  void connect() throws IOException {
    node = new TestNode(TestNode.createConfig(1, findFreeAddress(), TestNode.SECRET, null), 2);
    socket = openSocket(node.address);
  }

  @AfterEach
  void disconnect() throws IOException {
    socket.close();
    node.close();
  }

  @Test
  void carriesFramesInBothDirections() throws Exception {
    ClientSession session = openSession();

    session.send(REQUEST);

    assertThat(readFrame()).isEqualTo(REQUEST);
  }

  @Test
  void closesAtTheFirstRequestInANewIncarnation() throws Exception {
    openSession();
    node.clientFrames.clear();
    node.incarnations = List.of(new Incarnation(11, 0, 100, 1_000));

    writeFrame(REQUEST);

    assertClosed();
    assertThat(node.clientFrames).isEmpty();
    assertThat(reconnectWithEpoch(null).incarnations()).isEqualTo(node.incarnations);
  }

  /** A refused call has no position in a queue, so its retries can lose to new calls for ever. */
  @Test
  @ExpectedFailure(value = "suspects/14", message = "first answer")
  void catalogCallsBeyondTheShareWaitForTheirTurn() throws Exception {
    openSession();
    long pingId = 10 + node.pools.catalogCalls().getCapacity();
    for (long requestId = 10; requestId < pingId; requestId++) {
      writeFrame(Frames.encodeCall(requestId, Routing.CATALOG_GROUP, new ListTenants()));
    }

    writeFrame(Frames.encodeCall(pingId, Frames.NO_GROUP, new Ping()));

    assertThat(Frames.getRequestId(readFrame())).as("first answer").isEqualTo(pingId);
  }

  @Test
  void answersPingWithoutLoops() throws Exception {
    openSession();

    writeFrame(Frames.encodeCall(9, Frames.NO_GROUP, new Ping()));

    assertThat(Frames.getRequestId(readFrame())).isEqualTo(9);
    assertThat(node.clientFrames).isEmpty();
  }

  @Test
  void passesOnOnlyAnEpochThatANodeHasSigned() throws Exception {
    SignedEpoch signed = reconnectWithEpoch(null).epoch();

    reconnectWithEpoch(new SignedEpoch(new ClusterEpoch(8, List.of(1, 2, 3)), signed.signature()));
    assertThat(node.presentedEpochs).isEmpty();

    reconnectWithEpoch(signed);
    assertThat(node.presentedEpochs).containsExactly(node.findClusterEpoch());
  }

  @Test
  void refusesWrongToken() throws Exception {
    writeHello(Frames.PROTOCOL_VERSION, "wrong");

    assertThat(Frames.decodeFailure(readFrame()).code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    assertClosed();
  }

  @Test
  void refusesOtherProtocolVersion() throws Exception {
    writeHello(99, TOKEN);

    assertThat(Frames.decodeFailure(readFrame()).message()).contains("protocol version 99");
    assertClosed();
  }

  @Test
  void namesAnOldClientAndRefusesItOnceTheClusterIsUpgraded() throws Exception {
    node.clusterVersion = ClusterFeature.LAST_AUTOMATIC_VERSION;
    byte[] oldHello =
        Frames.encodeCall(1, Frames.NO_GROUP, new Hello(Frames.PROTOCOL_VERSION, TOKEN, null, 0));
    writeFrame(oldHello);
    assertThat(Frames.getType(readFrame())).isEqualTo(Frames.REPLY);
    writeFrame(REQUEST);
    takeNext(node.clientFrames);
    assertThat(node.transport.listOldClients())
        .singleElement()
        .asString()
        .startsWith("127.0.0.1 with ");

    node.clusterVersion = ClusterFeature.LATEST_VERSION;
    node.transport.closeOldClients();
    assertClosed();

    socket.close();
    socket = openSocket(node.address);
    writeFrame(oldHello);
    assertThat(Frames.decodeFailure(readFrame()).message()).contains("upgrade the client");
  }

  @Test
  void keepsAClientThatSupportsOnlyClusterVersionFive() throws Exception {
    node.clusterVersion = 6;
    writeFrame(
        Frames.encodeCall(1, Frames.NO_GROUP, new Hello(Frames.PROTOCOL_VERSION, TOKEN, null, 5)));
    assertThat(Frames.getType(readFrame())).isEqualTo(Frames.REPLY);

    writeFrame(REQUEST);
    assertThat(takeNext(node.clientFrames).session().getMaxClusterVersion()).isEqualTo(5);
    assertThat(node.transport.listOldClients()).isEmpty();
  }

  @Test
  void refusesRequestBeforeHello() throws Exception {
    writeFrame(REQUEST);

    assertClosed();
    assertThat(node.clientFrames).isEmpty();
  }

  @Test
  void refusesLargeFrameBeforeAuthentication() throws Exception {
    writeLength(FrameReader.MAX_HANDSHAKE_FRAME_BYTES + 1);

    assertClosed();
  }

  @Test
  void acceptsFramesUpToLimit() throws Exception {
    openSession();

    writeFrame(new byte[Limits.MAX_CLIENT_FRAME_BYTES]);
    assertThat(takeNext(node.clientFrames).frame().length).isEqualTo(Limits.MAX_CLIENT_FRAME_BYTES);

    writeLength(Limits.MAX_CLIENT_FRAME_BYTES + 1);
    assertClosed();
  }

  @Test
  void refusesFrameShorterThanHeader() throws Exception {
    openSession();

    writeFrame(new byte[Frames.HEADER_BYTES - 1]);

    assertClosed();
    assertThat(node.clientFrames).isEmpty();
  }

  @Test
  void closesSilentConnectionAfterHandshakeTimeout() throws Exception {
    Address address = findFreeAddress();
    TransportConfig config = new TransportConfig(1, address, address, List.of(""), null, 1, 1, 100);
    try (TestNode otherNode = new TestNode(config, 2);
        Socket silent = openSocket(otherNode.address)) {
      assertThat(silent.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void closesStalledUploadOnlyWhileThePoolIsNearlyFull() throws Exception {
    disconnect();
    Address address = findFreeAddress();
    node =
        new TestNode(
            new TransportConfig(
                1, address, address, List.of(TestNode.SECRET), null, 1, 1 << 20, 1_000),
            2);
    socket = openSocket(node.address);
    ClientSession session = openSession();
    writeLength(1 << 20);
    Thread.sleep(2_500);
    assertThat(session.isOpen()).isTrue();

    node.pools.frames().charge(7, node.pools.frames().getCapacity() * 3 / 4);
    assertClosed();
  }

  @Test
  void closesSessionWhoseTokenIsRevoked() throws Exception {
    ClientSession session = openSession();

    node.isTokenRevoked = true;
    node.transport.closeRevokedSessions();

    assertThat(session.isOpen()).isFalse();
    assertClosed();
  }

  @Test
  void answersTheChangeThatRevokedItsTokenAndNothingElse() throws Exception {
    ClientSession session = openSession();
    writeFrame(
        Frames.encodeChange(
            5, Routing.CATALOG_GROUP, new RevokeToken("id"), new ChangeId(1, 0, 0, 0)));
    takeNext(node.clientFrames);

    node.isTokenRevoked = true;
    node.transport.closeRevokedSessions();
    writeFrame(REQUEST);
    assertThat(Frames.decodeFailure(readFrame()).code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
    session.send(Frames.encodeReply(3, 1, new Done()));
    session.send(Frames.encodeReply(4, Routing.CATALOG_GROUP, new Done()));
    session.send(Frames.encodeReply(5, Routing.CATALOG_GROUP, new Done()));

    assertThat(Frames.getRequestId(readFrame())).isEqualTo(5);
    assertClosed();
    assertThat(node.clientFrames).isEmpty();
  }

  @Test
  void closesClientThatDoesNotRead() throws Exception {
    ClientSession session = openSession();
    byte[] frame = new byte[1 << 20];

    for (long bytes = 0; bytes < 3 * TestNode.MAX_QUEUED_BYTES; bytes += frame.length) {
      session.send(frame);
    }

    assertThat(Polling.waitUntil(TIMEOUT, () -> !session.isOpen())).isTrue();
  }

  @Test
  void pausesReadingUntilLoopsCatchUp() throws Exception {
    openSession();
    BlockingQueue<Runnable> stalledTasks = new LinkedBlockingQueue<>();
    node.loopExecutor = stalledTasks::add;
    int frameCount = 40;
    FutureTask<Void> writer =
        new FutureTask<>(
            () -> {
              for (int index = 0; index < frameCount; index++) {
                writeFrame(new byte[1 << 20]);
              }
              return null;
            });
    Thread.ofPlatform().start(writer);

    assertThat(Polling.waitUntil(TIMEOUT, () -> node.clientFrames.size() >= 7)).isTrue();
    assertThat(Polling.waitUntil(Duration.ofMillis(500), () -> node.clientFrames.size() > 7))
        .isFalse();
    for (int heartbeatCount = 0; heartbeatCount < 2; heartbeatCount++) {
      assertThat(Frames.getType(readFrame())).isEqualTo(Frames.REPLY);
    }

    node.loopExecutor = Runnable::run;
    stalledTasks.forEach(Runnable::run);
    assertThat(Polling.waitUntil(TIMEOUT, () -> node.clientFrames.size() == frameCount)).isTrue();
    writer.get();
  }

  @Test
  void reportsOnlyTheRefusedCallsThatMessagesWaitFor() throws Exception {
    node.principal = SENDER;
    openSession();
    fillPool(node.pools.calls());

    writeFrame(Frames.encodeCall(3, Frames.NO_GROUP, new GetRouting()));
    assertThat(Frames.decodeFailure(readFrame()).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(node.refusedSenders).isEmpty();

    writeFrame(Frames.encodeCall(4, 1, new GetSourceEpoch()));
    assertThat(Frames.decodeFailure(readFrame()).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(node.refusedSenders).containsExactly(SENDER);
  }

  @Test
  void reportsARefusedConnection() throws Exception {
    node.principal = SENDER;
    fillPool(node.pools.connections());

    writeHello(Frames.PROTOCOL_VERSION, TOKEN);

    assertThat(Frames.getType(readFrame())).isEqualTo(Frames.FAILURE);
    assertThat(node.refusedSenders).containsExactly(SENDER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsAPausedConnectionUnlessItIsClusterWide(boolean isClusterWide) throws Exception {
    node.principal = isClusterWide ? Principal.OPERATOR : SENDER;
    openSession();
    fillPool(node.pools.frames());

    writeFrame(new byte[1 << 10]);

    // A paused connection gets a heartbeat after every 200 ms of retries.
    for (int heartbeatCount = 0; heartbeatCount < 6; heartbeatCount++) {
      readFrame();
    }
    assertThat(node.refusedSenders.peek()).isEqualTo(isClusterWide ? null : SENDER);
  }

  private void fillPool(Pool pool) {
    pool.charge(node.principal.tenantId(), pool.getCapacity());
  }

  private static Socket openSocket(Address address) throws IOException {
    Socket socket = new Socket(address.resolve().getAddress(), address.port());
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    return socket;
  }

  private ClientSession openSession() throws Exception {
    writeHello(Frames.PROTOCOL_VERSION, TOKEN);
    assertThat(Frames.getType(readFrame())).isEqualTo(Frames.REPLY);
    writeFrame(REQUEST);
    TestNode.ClientFrame received = takeNext(node.clientFrames);
    assertThat(received.frame()).isEqualTo(REQUEST);
    return received.session();
  }

  private Welcome reconnectWithEpoch(SignedEpoch epoch) throws IOException {
    socket.close();
    socket = openSocket(node.address);
    Hello hello = new Hello(Frames.PROTOCOL_VERSION, TOKEN, epoch);
    writeFrame(Frames.encodeCall(1, Frames.NO_GROUP, hello));
    return Frames.decodeReply(readFrame(), hello);
  }

  private void writeHello(int protocolVersion, String token) throws IOException {
    writeFrame(Frames.encodeCall(1, Frames.NO_GROUP, new Hello(protocolVersion, token, null)));
  }

  private void writeLength(int length) throws IOException {
    socket.getOutputStream().write(new WireWriter().writeInt(length).toByteArray());
  }

  private void writeFrame(byte[] frame) throws IOException {
    writeLength(frame.length);
    socket.getOutputStream().write(frame);
  }

  private byte[] readFrame() throws IOException {
    int length = Bytes.getInt(socket.getInputStream().readNBytes(Integer.BYTES), 0);
    return socket.getInputStream().readNBytes(length);
  }

  private void assertClosed() throws IOException {
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }
}
