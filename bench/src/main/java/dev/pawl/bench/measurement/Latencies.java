package dev.pawl.bench.measurement;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** A latency distribution with three significant digits. Not thread-safe. */
public final class Latencies {
  private final Histogram micros = new Histogram(3);

  public Latencies() {}

  @JsonCreator
  static Latencies decode(byte[] encoded) throws DataFormatException {
    var latencies = new Latencies();
    latencies.micros.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
    return latencies;
  }

  @JsonValue
  byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
    return Arrays.copyOf(buffer.array(), micros.encodeIntoCompressedByteBuffer(buffer));
  }

  static Latencies merge(Latencies first, Latencies second) {
    var merged = new Latencies();
    merged.add(first);
    merged.add(second);
    return merged;
  }

  void add(Latencies other) {
    micros.add(other.micros);
  }

  public void recordNanos(long latencyNanos) {
    micros.recordValue(latencyNanos / 1_000);
  }

  /** Returns 0 if nothing was recorded. */
  public double getPercentileMillis(double percentile) {
    return micros.getValueAtPercentile(percentile) / 1e3;
  }
}
