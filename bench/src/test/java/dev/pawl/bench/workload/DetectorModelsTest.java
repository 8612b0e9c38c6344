package dev.pawl.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the benchmark's detectors with their models, on inputs that no workload has. */
class DetectorModelsTest {
  @ParameterizedTest
  @EnumSource(names = {"FUEL_THEFT", "ROUTE_DEVIATION"})
  void modelMatchesUnderRandomGlitches(Detector detector) throws Exception {
    var random = new SplittableRandom(1);
    Trip trip = new Trip(20_000);
    for (int first = 0; first < 19_000; first += random.nextInt(1, 30)) {
      trip.addIncident(detector, first, random.nextInt(8));
    }
    for (int first = 0; first < 19_000; first += random.nextInt(1, 30)) {
      Glitch.values()[random.nextInt(Glitch.values().length)].addTo(trip, first);
    }
    var instance = new SandboxInstance(GuestBinaries.readBenchmarkGuest(detector.getFileName()));
    trip.reports.forEach(instance::send);

    DetectorModel model = detector.createModel();
    assertThat(trip.reports.stream().map(model::detect).filter(Objects::nonNull))
        .isNotEmpty()
        .containsExactlyElementsOf(instance.getTextOutputs());
    var state = ByteBuffer.allocate(DetectorModel.STATE_SIZE).order(ByteOrder.LITTLE_ENDIAN);
    model.writeState(state);
    assertThat(state.array()).isEqualTo(instance.getState());
  }
}
