package dev.pawl.client.internal.transport;

import static java.util.Objects.requireNonNull;

import dev.pawl.protocol.StreamDefinition;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The ids to which names have last resolved, and the lookups that reads share. Thread-safe. */
public final class StreamLookups {
  /** Only the names of existing streams are added, so this bounds the memory at about 4 MB. */
  private static final int MAX_NAME_COUNT = 10_000;

  /** A gateway's tokens share no entry, since they reach different streams. */
  record Name(@Nullable String tokenId, String tenant, String stream) {}

  /** The callers that have arrived during the running lookup of a name. */
  private static final class Waiters {
    final CompletableFuture<StreamDefinition> result = new CompletableFuture<>();
    @Nullable Supplier<CompletableFuture<StreamDefinition>> lookup;
  }

  private final Map<Name, Integer> lastIdsByName = new ConcurrentHashMap<>();

  /** It has the names whose lookups are running. */
  private final Map<Name, Waiters> waitersByName = new HashMap<>();

  @Nullable Integer findLastId(Name name) {
    return lastIdsByName.get(name);
  }

  void setLastId(Name name, int streamId) {
    if (lastIdsByName.size() >= MAX_NAME_COUNT) {
      lastIdsByName.clear();
    }
    lastIdsByName.put(name, streamId);
  }

  void removeLastId(Name name) {
    lastIdsByName.remove(name);
  }

  /** Returns the result of a {@code lookup} that starts after this call does. */
  CompletableFuture<StreamDefinition> shareLookup(
      Name name, Supplier<CompletableFuture<StreamDefinition>> lookup) {
    synchronized (waitersByName) {
      Waiters waiters = waitersByName.putIfAbsent(name, new Waiters());
      if (waiters != null) {
        waiters.lookup = lookup;
        return waiters.result;
      }
    }
    CompletableFuture<StreamDefinition> result = new CompletableFuture<>();
    startLookup(name, lookup, result);
    return result;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startLookup(
      Name name,
      Supplier<CompletableFuture<StreamDefinition>> lookup,
      CompletableFuture<StreamDefinition> result) {
    lookup
        .get()
        .whenComplete(
            (stream, error) -> {
              startNextLookup(name);
              if (error == null) {
                result.complete(requireNonNull(stream));
              } else {
                result.completeExceptionally(error);
              }
            });
  }

  private void startNextLookup(Name name) {
    Waiters waiters;
    synchronized (waitersByName) {
      waiters = waitersByName.remove(name);
      if (waiters == null || waiters.lookup == null) {
        return;
      }
      waitersByName.put(name, new Waiters());
    }
    startLookup(name, waiters.lookup, waiters.result);
  }
}
