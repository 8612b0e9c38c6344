package dev.pawl.server.core;

import dev.pawl.control.catalog.Catalog;
import dev.pawl.control.node.CatalogCopy;
import dev.pawl.control.rpc.Responder;
import dev.pawl.engine.Engine;
import dev.pawl.protocol.CatalogRequest.RecordErasure;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.EraseKey;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request.Done;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.routing.StreamRouting;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.ClusterFeature;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.MalformedDataException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Withholds the success of an erasure in its key's partition until the catalog's ledger has it. In
 * the other order, a backup could have both the ledger's entry and the key's data. A repeated
 * attempt passes here too, so it completes an erasure whose node has failed in between.
 */
final class ErasureReporter {
  /** Exceeds every frame of a valid {@link EraseKey}, so larger ones are not decoded twice. */
  private static final int MAX_FRAME_BYTES = Limits.MAX_KEY_BYTES + 256;

  private final Engine engine;
  private final Executor controlExecutor;
  private final Supplier<CatalogCopy> catalogCopy;

  ErasureReporter(Engine engine, Executor controlExecutor, Supplier<CatalogCopy> catalogCopy) {
    this.engine = engine;
    this.controlExecutor = controlExecutor;
    this.catalogCopy = catalogCopy;
  }

  /**
   * Returns the session through which a partition must answer {@code frame}. Only the loop of
   * {@code engine} calls either.
   */
  ClientSession interceptErasure(ClientSession session, byte[] frame) {
    if (Frames.getType(frame) != Frames.CHANGE || frame.length > MAX_FRAME_BYTES) {
      return session;
    }
    try {
      return Frames.decodeRequest(frame, session.getPrincipal())
              instanceof Frames.Call(EraseKey request, ChangeId changeId)
          ? new ErasingSession(session, request.streamId(), request.encodeKey(), changeId.nonce())
          : session;
    } catch (PawlException | MalformedDataException _) {
      // The partition refuses it.
      return session;
    }
  }

  private void reportErasure(Responder responder, RecordErasure request) {
    Catalog catalog = catalogCopy.get().getCatalog();
    if (!catalog.isEnabled(ClusterFeature.RESTORE_LEDGER)
        || !isOwner(catalog, request, responder.groupId())) {
      responder.reply(new Done());
      return;
    }
    catalogCopy
        .get()
        .callLeader(request, responder::reply, failure -> responder.fail(describeFailure(failure)));
  }

  /** A removed stream has no slices, so each partition asks the catalog, which refuses. */
  private static boolean isOwner(Catalog catalog, RecordErasure request, int partition) {
    StreamDefinition stream = catalog.findStream(request.streamId());
    return stream == null
        || StreamRouting.of(catalog.getPartitioner(), stream).getPartition(request.key())
            == partition;
  }

  /** The erasure of a removed stream's key cannot succeed, since a restore would not repeat it. */
  private static Failure describeFailure(Failure cause) {
    return cause.code() == ErrorCode.NOT_FOUND
        ? cause
        : Failure.of(
            ErrorCode.OUTCOME_UNKNOWN,
            "the key is erased, but the catalog may not have recorded that for restores, so repeat the erasure: "
                + cause.message());
  }

  private final class ErasingSession implements ClientSession {
    private final ClientSession delegate;
    private final int streamId;
    private final byte[] key;
    private final long nonce;

    ErasingSession(ClientSession delegate, int streamId, byte[] key, long nonce) {
      this.delegate = delegate;
      this.streamId = streamId;
      this.key = key;
      this.nonce = nonce;
    }

    @Override
    public Principal getPrincipal() {
      return delegate.getPrincipal();
    }

    @Override
    public @Nullable Failure checkToken() {
      return delegate.checkToken();
    }

    @Override
    public void send(byte[] frame) {
      if (Frames.getType(frame) == Frames.REPLY) {
        long order = engine.getChangeOrder(Frames.getGroupId(frame), nonce);
        RecordErasure request = new RecordErasure(streamId, key, nonce, order);
        controlExecutor.execute(() -> reportErasure(Responder.of(delegate, frame), request));
      } else {
        delegate.send(frame);
      }
    }

    @Override
    public boolean isOpen() {
      return delegate.isOpen();
    }
  }
}
