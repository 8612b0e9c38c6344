package dev.pawl.backup.repository;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Keeps the backups that are being restored from deletion. A lease is an empty object, {@code
 * manifests/restore.ID.START_MILLIS.SCOPE}. That of an interrupted restore stays, for the restore's
 * next run.
 */
public record RestoreLeases(ObjectStore store) {
  static final Duration LIFETIME = Duration.ofHours(24);

  /** A new directory would belong to the user of the restore, and be closed to the backups'. */
  private static final String DIRECTORY = Repository.MANIFESTS;

  private static final String PREFIX = DIRECTORY + "restore.";
  private static final Pattern NAME =
      Pattern.compile(Pattern.quote(PREFIX) + "([0-9a-f-]+)\\.(\\d{1,18})\\.(.*)");

  /** Returns the lease's name. {@code scope} is the same in every run of one restore. */
  public String acquireLease(String id, String scope, long nowMillis) {
    String name = PREFIX + id + "." + nowMillis + "." + scope;
    runIfWritable(() -> store.writeObject(name, new byte[0]));
    return name;
  }

  public void releaseLease(String name) {
    runIfWritable(() -> store.deleteObject(name));
  }

  /** Releases the leases of all runs, whichever backup they read. */
  public void releaseLeases(String scope) {
    runIfWritable(
        () ->
            listLeases()
                .filter(lease -> scope.equals(lease.group(3)))
                .forEach(lease -> store.deleteObject(getName(lease))));
  }

  /** Returns the name of an unexpired lease of a backup outside {@code keptIds}. */
  Optional<String> findOtherLease(List<String> keptIds, long nowMillis) {
    return listLeases()
        .filter(lease -> !isExpired(lease, nowMillis) && !keptIds.contains(lease.group(1)))
        .map(RestoreLeases::getName)
        .findFirst();
  }

  void deleteExpiredLeases(long nowMillis) {
    listLeases()
        .filter(lease -> isExpired(lease, nowMillis))
        .forEach(lease -> store.deleteObject(getName(lease)));
  }

  private Stream<Matcher> listLeases() {
    return store.listNames(DIRECTORY).stream().map(NAME::matcher).filter(Matcher::matches);
  }

  private static String getName(Matcher lease) {
    return requireNonNull(lease.group());
  }

  private static boolean isExpired(Matcher lease, long nowMillis) {
    return nowMillis - Long.parseLong(requireNonNull(lease.group(2))) > LIFETIME.toMillis();
  }

  private static void runIfWritable(Runnable change) {
    try {
      change.run();
    } catch (UncheckedIOException _) {
      // A restore must work from a target that is full or read-only.
    }
  }
}
