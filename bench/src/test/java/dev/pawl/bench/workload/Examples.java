package dev.pawl.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Reads the modules of the {@code examples} directory, and prepares their inputs and outputs. */
final class Examples {
  private static final Path DIRECTORY = Path.of("../examples");
  private static final String RETRACTION = "{\"alert\":\"retracted\",\"retracted_alert\":";

  private Examples() {}

  static byte[] readBinary(String name) throws IOException {
    return Files.readAllBytes(DIRECTORY.resolve(name + ".wasm"));
  }

  static byte[] readDetector(Detector detector, boolean isScript) throws IOException {
    if (!isScript) {
      return readBinary(detector.getFileName());
    }
    var script = new ByteArrayOutputStream();
    for (String name : List.of("report", "detector", detector.getFileName())) {
      Files.copy(DIRECTORY.resolve("javascript/" + name + ".js"), script);
    }
    return script.toByteArray();
  }

  /** Returns the alerts that no later output retracts. */
  static List<String> applyRetractions(List<String> outputs) {
    List<String> alerts = new ArrayList<>();
    for (String output : outputs) {
      if (output.startsWith(RETRACTION)) {
        assertThat(alerts.remove(output.replace(RETRACTION, "{\"alert\":"))).as(output).isTrue();
      } else {
        alerts.add(output);
      }
    }
    return alerts;
  }

  /** Repeats some items, and shuffles or reverses blocks of up to {@code windowSize}. */
  static <T> List<T> shuffleWithinWindow(List<T> sorted, int windowSize, RandomGenerator random) {
    List<T> arrivals = new ArrayList<>();
    for (int start = 0, end; start < sorted.size(); start = end) {
      int size = random.nextBoolean() ? windowSize : random.nextInt(1, 20);
      end = Math.min(start + size, sorted.size());
      List<T> block = new ArrayList<>(sorted.subList(start, end).reversed());
      block.addAll(block.stream().filter(_ -> random.nextInt(8) == 0).toList());
      if (random.nextInt(4) > 0) {
        Collections.shuffle(block, random);
      }
      arrivals.addAll(block);
    }
    return arrivals;
  }
}
