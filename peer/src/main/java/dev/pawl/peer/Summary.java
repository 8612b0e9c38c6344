package dev.pawl.peer;

import java.util.List;
import java.util.function.ToDoubleFunction;

/** One figure over the runs of a system. */
record Summary(double median, double min, double max) {
  static Summary of(List<RunResult> runs, ToDoubleFunction<RunResult> figure) {
    double[] values = runs.stream().mapToDouble(figure).sorted().toArray();
    double median = (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
    return new Summary(median, values[0], values[values.length - 1]);
  }
}
