package dev.pawl.engine.guest;

import dev.pawl.engine.log.Delta;
import dev.pawl.engine.log.EffectCursor;
import dev.pawl.engine.log.Route;
import dev.pawl.engine.log.Router;
import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.sandbox.api.Trap;
import java.util.ArrayList;
import java.util.List;

/** Answers a replayed callback's {@code send} calls as they were answered in its checkpoint. */
public final class RecordedRouter implements Router {
  /** For a callback that trapped, whose routes were discarded, or that has diverged. */
  private static final Route UNRECORDED = new Route(0, 0, 0);

  private final List<Route> routes = new ArrayList<>();
  private int routeIndex;
  private String trapReason = "";
  private boolean hasLogLines;

  /** {@code effects} is empty for a callback whose delta was merged, which sent nothing. */
  public RecordedRouter(byte[] effects) {
    if (effects.length == 0) {
      return;
    }
    WireReader reader = new WireReader(effects);
    Delta.skip(reader);
    Delta.skip(reader);
    for (EffectCursor effect = new EffectCursor().open(reader); effect.advance(); ) {
      if (effect.getType() == EffectCursor.Type.SEND) {
        routes.add(effect.getRoute());
      } else if (effect.getType() == EffectCursor.Type.TRAP) {
        trapReason = effect.getReason();
        hasLogLines = !effect.getLogLines().isEmpty();
      }
    }
  }

  @Override
  public boolean recordsLogLines() {
    return hasLogLines;
  }

  @Override
  public Route resolveRoute(String streamName, Slice key) {
    repeatTrap(streamName);
    return routeIndex < routes.size() ? routes.get(routeIndex++) : UNRECORDED;
  }

  @Override
  public void rewindRoutes() {
    routeIndex = 0;
  }

  /** Throws the trap with which a send to {@code streamName} was refused, if one was. */
  public void repeatTrap(String streamName) {
    for (String reason :
        List.of(
            SendTraps.HOP_LIMIT,
            SendTraps.FULL_CYCLE,
            SendTraps.describeMissingStream(streamName))) {
      if (trapReason.startsWith(reason)) {
        throw new Trap(reason);
      }
    }
  }
}
