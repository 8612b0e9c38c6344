package dev.pawl.storage.wal.segments;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empty files whose names say up to which segment, and to which time, a late erasure has backdated
 * the WAL. Each is durable before the erasure's flush, unlike the segments' modification times. It
 * is deleted with the successor of those segments. Thread-safe.
 */
public final class BackdateMarkers {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackdateMarkers.class);
  private static final String PREFIX = "backdate-";
  private static final Pattern FILE_NAME = Pattern.compile(PREFIX + "(\\d{1,10})-(-?\\d{1,18})");

  private record Marker(long lastSegmentNumber, long maxWriteMillis) {}

  private final WalDirectory directory;
  private final Set<Marker> markers = ConcurrentHashMap.newKeySet();

  BackdateMarkers(WalDirectory directory) throws IOException {
    this.directory = directory;
    for (String name : directory.files().listNames(directory.path())) {
      Matcher matcher = FILE_NAME.matcher(name);
      if (matcher.matches()) {
        markers.add(
            new Marker(
                Long.parseLong(name, matcher.start(1), matcher.end(1), 10),
                Long.parseLong(name.substring(matcher.start(2)))));
      }
    }
  }

  /**
   * Returns the time from which a segment expires, if it was last written at {@code writeMillis}.
   */
  public long limitWriteMillis(long segmentNumber, long writeMillis) {
    return markers.stream()
        .filter(marker -> marker.lastSegmentNumber >= segmentNumber)
        .mapToLong(Marker::maxWriteMillis)
        .reduce(writeMillis, Math::min);
  }

  /** A failure is only logged, since a deletion must not wait for space. */
  public void addMarker(long lastSegmentNumber, long maxWriteMillis) {
    if (limitWriteMillis(lastSegmentNumber, Long.MAX_VALUE) <= maxWriteMillis) {
      return;
    }
    Marker marker = new Marker(lastSegmentNumber, maxWriteMillis);
    try {
      directory.files().createFile(getPath(marker));
      directory.sync();
    } catch (IOException error) {
      LOGGER.warn("Cannot create {}: {}", getPath(marker), error.toString());
    }
    markers.add(marker);
  }

  /** The numbers of lost segments are used again, for records that no marker must backdate. */
  void limitMarkersTo(long lastSegmentNumber) throws IOException {
    for (Marker marker : markers.stream().toList()) {
      if (marker.lastSegmentNumber > lastSegmentNumber) {
        Marker limited = new Marker(lastSegmentNumber, marker.maxWriteMillis);
        directory.files().rename(getPath(marker), getPath(limited));
        directory.sync();
        markers.remove(marker);
        markers.add(limited);
      }
    }
  }

  public void deleteMarkersBefore(long segmentNumber) throws IOException {
    for (Marker marker : markers.stream().toList()) {
      if (marker.lastSegmentNumber < segmentNumber) {
        directory.files().delete(getPath(marker));
        markers.remove(marker);
      }
    }
  }

  private Path getPath(Marker marker) {
    return directory
        .path()
        .resolve(PREFIX + marker.lastSegmentNumber + "-" + marker.maxWriteMillis);
  }
}
