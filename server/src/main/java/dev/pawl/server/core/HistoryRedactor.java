package dev.pawl.server.core;

import dev.pawl.control.node.CatalogCopy;
import dev.pawl.control.rpc.Responder;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.BacktestModule;
import dev.pawl.protocol.PartitionRequest.BacktestPage;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.wire.MalformedDataException;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Passes the replies of backtests and verbose replays through {@link ErasedDestinations}. One that
 * shows a forwarded message first waits until the node's catalog has every finished erasure.
 */
record HistoryRedactor(Executor controlExecutor, Supplier<ControlLoop> controlLoop) {
  /** Other requests are not decoded twice. */
  private static final Set<String> REQUEST_NAMES =
      Set.of(BacktestModule.class.getSimpleName(), ReplayInstance.class.getSimpleName());

  /** Returns the session through which a partition must answer {@code frame}. */
  ClientSession interceptCall(ClientSession session, byte[] frame) {
    try {
      if ((Frames.getType(frame) != Frames.CALL && Frames.getType(frame) != Frames.CHANGE)
          || !REQUEST_NAMES.contains(Frames.getRequestName(frame))) {
        return session;
      }
      Responder caller = Responder.of(session, frame);
      return switch (Frames.decodeRequest(frame, session.getPrincipal()).request()) {
        case BacktestModule request -> interceptBacktest(caller, request.streamId());
        case ReplayInstance request when request.isVerbose() -> interceptReplay(caller, request);
        default -> session;
      };
    } catch (PawlException | MalformedDataException _) {
      // The partition refuses it.
      return session;
    }
  }

  /** It does not keep the request, which may have a binary. */
  private ClientSession interceptBacktest(Responder caller, int streamId) {
    return new ReplyInterceptor(
        caller.session(),
        reply -> {
          BacktestPage page = RecordCodec.read(Frames.readBody(reply), BacktestPage.class);
          if (ErasedDestinations.hasDestination(page)) {
            replyRedacted(caller, streamId, erased -> erased.redactPage(page));
          } else {
            caller.session().send(reply);
          }
        });
  }

  private ClientSession interceptReplay(Responder caller, ReplayInstance request) {
    return new ReplyInterceptor(
        caller.session(),
        reply -> {
          Replay replay = Frames.decodeReply(reply, request);
          if (ErasedDestinations.hasDestination(replay)) {
            replyRedacted(caller, request.streamId(), erased -> erased.redactReplay(replay));
          } else {
            caller.session().send(reply);
          }
        });
  }

  private void replyRedacted(
      Responder caller, int streamId, Function<ErasedDestinations, Record> redaction) {
    controlExecutor.execute(
        () -> {
          CatalogCopy copy = controlLoop.get().getCatalogCopy();
          copy.syncWithLeaderOrPeers(
              isCurrent -> {
                StreamDefinition sender = copy.getCatalog().findStream(streamId);
                if (isCurrent && sender != null) {
                  caller.reply(
                      redaction.apply(new ErasedDestinations(copy.getCatalog(), sender.tenant())));
                } else {
                  caller.fail(
                      ErrorCode.UNAVAILABLE,
                      "the catalog has not confirmed which keys of forwarded messages are erased");
                }
              });
        });
  }
}
