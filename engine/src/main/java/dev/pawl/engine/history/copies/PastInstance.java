package dev.pawl.engine.history.copies;

import dev.pawl.engine.directory.ActiveModule;
import dev.pawl.engine.log.HistoryEvent.Image;
import dev.pawl.engine.log.HistoryEvent.Location;
import dev.pawl.engine.log.HistoryEvent.Start;
import dev.pawl.protocol.PartitionRequest.VersionUsage;

/**
 * An instance as it was just before the events from {@code location} on.
 *
 * @param image its version is 0 if only the argument of an {@code on_upgrade} tells the layout
 * @param upgradedLayout that argument
 */
public record PastInstance(Location location, Image image, int upgradedLayout) {
  public PastInstance(Start start, Location location) {
    this(
        location,
        new Image(start.moduleVersion(), start.state(), start.timers()),
        VersionUsage.UNKNOWN_LAYOUT);
  }

  public boolean isEmpty() {
    return image.state().length + image.timers().length == 0;
  }

  /** Returns {@link VersionUsage#UNKNOWN_LAYOUT} if the catalog no longer has the version. */
  public int findLayout(ActiveModule module) {
    return image.moduleVersion() == 0
        ? upgradedLayout
        : module.getUpgradePlan().getLayout(image.moduleVersion());
  }
}
