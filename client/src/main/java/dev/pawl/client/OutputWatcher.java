package dev.pawl.client;

import dev.pawl.client.internal.consumer.SharedWatch;

/**
 * Makes the calls of any number of consumers of single streams, so that an idle consumer needs none
 * of its own, and all together have a bounded number in progress. It needs a cluster-wide token,
 * and sends nothing while it has no consumer. Thread-safe.
 */
public final class OutputWatcher {
  final SharedWatch watch;

  OutputWatcher(SharedWatch watch) {
    this.watch = watch;
  }
}
