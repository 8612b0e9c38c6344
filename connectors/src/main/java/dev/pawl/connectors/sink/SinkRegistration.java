package dev.pawl.connectors.sink;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.CatalogRequest.FindSink;
import dev.pawl.protocol.CatalogRequest.RegisterSink;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.values.ConnectorBinding.SinkName;
import org.jspecify.annotations.Nullable;

/**
 * A sink's name in Pawl's catalog. A sink registers after it has stored its first cursor in Kafka,
 * and before it releases any output, so a registered name without a cursor shows a loss.
 */
final class SinkRegistration {
  private final PawlClient client;
  private final KafkaSink.Options options;
  private boolean isRegistered;
  private boolean hasAcceptedLoss;

  SinkRegistration(PawlClient client, KafkaSink.Options options) {
    this.client = client;
    this.options = options;
  }

  /**
   * Call it if Kafka has no cursor. Returns false if the name is new, and true if the operator has
   * accepted the loss of its cursors. Otherwise it fails.
   */
  boolean checkLossOfAllCursors() {
    SinkName name = findName();
    if (name == null || name.version() == 0) {
      return false;
    }
    String lossId = "start:" + name.version();
    if (!options.acceptedLosses().contains(lossId)) {
      throw new PawlException(
          ErrorCode.CURSOR_EXPIRED,
          ("Kafka has lost every cursor of sink '%s', so topic '%s' may lack outputs that Pawl has"
                  + " released; start the sink with --accept-data-loss=%s to go on without them")
              .formatted(options.name(), options.topic(), lossId));
    }
    hasAcceptedLoss = true;
    return true;
  }

  /** After an accepted loss it registers anew, so that the option does not accept the next one. */
  void register() {
    SinkName name = isRegistered ? null : findName();
    if (name != null) {
      if (name.version() == 0 || hasAcceptedLoss) {
        callCatalog(new RegisterSink(name));
      }
      isRegistered = true;
    }
  }

  /** Returns null below cluster version 4, or if the subscription does not exist yet. */
  private @Nullable SinkName findName() {
    try {
      return callCatalog(new FindSink(options.streamId(), options.subscription(), options.name()));
    } catch (PawlException e) {
      if (e.getCode() == ErrorCode.INVALID_ARGUMENT || e.getCode() == ErrorCode.NOT_FOUND) {
        return null;
      }
      throw e;
    }
  }

  private SinkName callCatalog(CatalogRequest<SinkName> request) {
    return PawlClient.await(client.call(Routing.CATALOG_GROUP, request));
  }
}
