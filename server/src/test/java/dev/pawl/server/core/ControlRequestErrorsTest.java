package dev.pawl.server.core;

import static dev.pawl.server.core.TestCluster.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.CatalogRequest.CreateTenant;
import dev.pawl.protocol.CatalogRequest.ListStreams;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.NodeRequest.FindStream;
import dev.pawl.protocol.NodeRequest.GetNodeStatus;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An unexpected exception in a request to the control loop fails only that request. */
class ControlRequestErrorsTest {
  private final TestCluster cluster = TestCluster.createHealthy(3, 1);
  private final int leaderId = cluster.getCatalogLeaderId();
  private final TestProcess leader = cluster.findProcess(leaderId);

  /** A client's session that throws whenever {@code methodName} asks for its principal. */
  private record BrokenSession(String methodName, CompletableFuture<byte[]> answer)
      implements ClientSession {
    @Override
    public Principal getPrincipal() {
      if (StackWalker.getInstance()
          .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals(methodName)))) {
        throw new IllegalStateException("injected");
      }
      return Principal.OPERATOR;
    }

    @Override
    public void send(byte[] frame) {
      answer.complete(frame);
    }

    @Override
    public boolean isOpen() {
      return true;
    }
  }

  @BeforeEach
  void tolerateErrors() {
    leader.toleratesRequestErrors = true;
  }

  private ErrorCode getErrorCode(String methodName, byte[] frame) {
    BrokenSession session = new BrokenSession(methodName, new CompletableFuture<>());
    leader.node.onClientFrame(session, frame);
    return Frames.decodeFailure(cluster.await(session.answer())).code();
  }

  private static byte[] encodeCall(int groupId, Request<?> request) {
    return Frames.encodeCall(1, groupId, request);
  }

  @Test
  void failedReadsAreAnsweredAndCounted() {
    byte[] find = encodeCall(Frames.NO_GROUP, new FindStream("acme", "s"));
    byte[] list = encodeCall(Routing.CATALOG_GROUP, new ListStreams("acme"));

    assertThat(getErrorCode("onRequest", find)).isEqualTo(ErrorCode.INTERNAL);
    assertThat(getErrorCode("onRequest", list)).isEqualTo(ErrorCode.INTERNAL);
    leader.isUsageBroken = true;
    assertFails(ErrorCode.INTERNAL, "log", () -> cluster.callNode(leaderId, new GetNodeStatus()));
    leader.isUsageBroken = false;

    assertThat(leader.node.getRequestErrors().getUnexpectedCount()).isEqualTo(3);
    assertThat(cluster.waitUntilHealthy().getCatalogLeaderId()).isEqualTo(leaderId);
  }

  @Test
  void failedCommandOfAChangeHasNoEffect() {
    CreateTenant create = new CreateTenant("acme");
    byte[] frame = Frames.encodeChange(1, Routing.CATALOG_GROUP, create, cluster.beginChange());

    assertThat(getErrorCode("runCommand", frame)).isEqualTo(ErrorCode.INTERNAL);

    assertFails(ErrorCode.NOT_FOUND, "acme", () -> cluster.callCatalog(new ListStreams("acme")));
    cluster.callCatalog(create);
  }
}
