package dev.pawl.engine.history.copies;

import dev.pawl.engine.directory.ActiveStream;
import dev.pawl.engine.directory.StreamDirectory;
import dev.pawl.engine.guest.RecordedRouter;
import dev.pawl.engine.guest.SendTraps;
import dev.pawl.engine.log.HistoryEvent.RecordedCallback;
import dev.pawl.engine.log.Route;
import dev.pawl.engine.log.Router;
import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.StreamDefinition;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.sandbox.api.Trap;
import org.jspecify.annotations.Nullable;

/**
 * Answers the {@code send} calls of a rebuild's or backtest's copy, whose messages are not
 * delivered. It refuses those that the live callback would have trapped on.
 *
 * @param recorded the callback that the copy repeats, or null
 */
public record CopyRouter(
    StreamDirectory directory, ActiveStream stream, @Nullable RecordedCallback recorded)
    implements Router {
  @Override
  public Route resolveRoute(String streamName, Slice key) {
    if (recorded != null && recorded.isTrapped()) {
      // The history has hop counts only as these traps.
      new RecordedRouter(recorded.effects()).repeatTrap(streamName);
    }
    StreamDefinition destination = directory.findByName(stream, streamName);
    if (destination != null) {
      return new Route(destination.id(), 0, 0);
    }
    // The name of a stream that has been removed since is no longer known.
    return CallbackOutput.listOutputs(recorded == null ? Bytes.EMPTY : recorded.effects()).stream()
        .filter(output -> output.hasRemovedDestination(directory))
        .map(output -> new Route(output.destinationStreamId(), 0, 0))
        .findFirst()
        .orElseThrow(() -> new Trap(SendTraps.describeMissingStream(streamName)));
  }
}
