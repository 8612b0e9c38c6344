package dev.pawl.peer;

import static java.util.stream.Collectors.joining;

import dev.pawl.bench.measurement.Latencies;
import dev.pawl.bench.verification.Verification;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** What a load on Kafka Streams measured, with samples from the end of its warm-up to its end. */
record Phase(List<UsageSample> samples, Latencies latencies) {
  /** Neither a growing nor a shrinking backlog counts as throughput. */
  long getMessageCount() {
    return Math.min(getIncrease(UsageSample::sentCount), getIncrease(UsageSample::committedCount));
  }

  double getMessagesPerSecond() {
    return getMessageCount() * 1e9 / getIncrease(UsageSample::timeNanos);
  }

  RunResult createResult(
      Latencies reportedLatencies, boolean missesLimits, Verification verification) {
    String details =
        ("application %.2f us, output p50 %,.0f ms; at that rate: output p99 %,.0f ms,"
                + " lag %,d to %,d, commits by period %s thousand/s,"
                + " busiest generator thread %.0f%%")
            .formatted(
                getIncreasePerMessage(UsageSample::applicationCpuNanos) / 1e3,
                reportedLatencies.getPercentileMillis(50),
                latencies.getPercentileMillis(99),
                samples.getFirst().getLag(),
                samples.getLast().getLag(),
                formatCommitRates(),
                100 * samples.getLast().getMaxThreadUtilization(samples.getFirst()));
    return new RunResult(
        getMessagesPerSecond(),
        getIncreasePerMessage(UsageSample::serverCpuNanos) / 1e3,
        getIncreasePerMessage(UsageSample::clientCpuNanos) / 1e3,
        getIncreasePerMessage(UsageSample::diskBytesWritten),
        reportedLatencies.getPercentileMillis(99),
        missesLimits,
        verification.instanceCount(),
        verification.outputCount(),
        details);
  }

  /** A rate that falls between samples shows that the page cache absorbed the first writes. */
  private String formatCommitRates() {
    return IntStream.range(1, samples.size())
        .mapToDouble(index -> samples.get(index).getCommitsPerSecond(samples.get(index - 1)))
        .mapToObj(rate -> "%.0f".formatted(rate / 1e3))
        .collect(joining(" "));
  }

  private double getIncreasePerMessage(ToLongFunction<UsageSample> counter) {
    return (double) getIncrease(counter) / getMessageCount();
  }

  private long getIncrease(ToLongFunction<UsageSample> counter) {
    return counter.applyAsLong(samples.getLast()) - counter.applyAsLong(samples.getFirst());
  }
}
