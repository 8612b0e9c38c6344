package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.BeginPartitionChange;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Sources;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.MessageCursor;
import dev.pawl.protocol.wire.WireWriter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Work that waits in a partition while its token is revoked. */
class RevokedTokenTest {
  private static final long REQUEST_ID = 1_000_000;

  private final PartitionFixture fixture = new PartitionFixture(1 << 20);
  private Failure tokenRefusal;

  private final ClientSession session =
      new ClientSession() {
        @Override
        public Principal getPrincipal() {
          return Principal.OPERATOR;
        }

        @Override
        public void send(byte[] frame) {
          fixture.send(frame);
        }

        @Override
        public boolean isOpen() {
          return true;
        }

        @Override
        public Failure checkToken() {
          return tokenRefusal;
        }
      };

  @BeforeEach
  void createInstance() {
    fixture.send(1, "k", "append a");
  }

  @Test
  void queuedMessageIsRejected() {
    fixture.changeCatalog(catalog -> catalog.setHeld(1, true));
    submitMessage("append b");

    revokeToken();

    assertThat(fixture.getOutcome(fixture.await(REQUEST_ID))).startsWith("UNAUTHENTICATED");
    assertThat(fixture.getState("k")).isEqualTo("a");
  }

  @Test
  void suspendedMessageIsRejected() {
    submitMessage("append b; burn 1900000");

    tokenRefusal = Failure.of(ErrorCode.UNAUTHENTICATED, "the token was revoked");
    // The suspended execution survives a revision that leaves its stream unchanged.
    fixture.changeCatalog(catalog -> catalog.setHeld(2, false));

    assertThat(fixture.getOutcome(fixture.await(REQUEST_ID))).startsWith("UNAUTHENTICATED");
    assertThat(fixture.getState("k")).isEqualTo("a");
  }

  @ParameterizedTest
  @EnumSource(names = {"RESET", "DELETE"})
  void queuedChangeIsRefused(Change change) {
    var request = new ChangeInstance(1, "m", "k", change, null);
    byte[] frame =
        Frames.encodeChange(REQUEST_ID, 1, request, fixture.call(new BeginPartitionChange()));
    fixture.changeCatalog(catalog -> catalog.setHeld(1, true));
    submitWaitingFrame(frame);

    revokeToken();

    assertThat(fixture.awaitFailure(REQUEST_ID)).isEqualTo(tokenRefusal.asFinal());
    assertThat(fixture.getState("k")).isEqualTo("a");
  }

  private void revokeToken() {
    tokenRefusal = Failure.of(ErrorCode.UNAUTHENTICATED, "the token was revoked");
    fixture.changeCatalog(catalog -> catalog.setHeld(1, false));
  }

  private void submitMessage(String script) {
    WireWriter frame = Frames.writeHeader(new WireWriter(), Frames.SEND, REQUEST_ID, 1);
    MessageCursor.writeHeader(
        frame, 1, Sources.getEphemeralId("revoked"), fixture.createEpoch(), -1, 0, 0);
    submitWaitingFrame(frame.writeString("k").writeString(script).toByteArray());
  }

  private void submitWaitingFrame(byte[] frame) {
    fixture.engine.onClientFrame(session, frame);
    fixture.runTurns(2);
    assertThat(fixture.isAnswered(REQUEST_ID)).isFalse();
  }
}
