package dev.pawl.bench.verification;

import java.util.List;
import java.util.stream.Stream;

/**
 * The comparison of a cluster with the model, over all messages: preload, warm-up and trials too.
 *
 * @param mismatches the first few, one sentence each
 */
public record Verification(
    long instanceCount,
    long stateBytes,
    long outputCount,
    long mismatchCount,
    List<String> mismatches) {
  static final int MAX_LISTED_MISMATCHES = 10;

  public Verification merge(Verification other) {
    return new Verification(
        instanceCount + other.instanceCount,
        stateBytes + other.stateBytes,
        outputCount + other.outputCount,
        mismatchCount + other.mismatchCount,
        Stream.concat(mismatches.stream(), other.mismatches.stream())
            .limit(MAX_LISTED_MISMATCHES)
            .toList());
  }
}
