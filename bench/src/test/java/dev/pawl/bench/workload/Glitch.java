package dev.pawl.bench.workload;

import static dev.pawl.bench.workload.TelemetryReport.ODOMETER_OFFSET;
import static dev.pawl.bench.workload.TelemetryReport.POSITION_OFFSET;
import static dev.pawl.bench.workload.TelemetryReport.TIME_OFFSET;

import java.util.function.BiConsumer;

/** A fault of a tracker. Each changes at most ten reports from the given one. */
@SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
enum Glitch {
  FAR_FUTURE((trip, first) -> trip.shiftTime(first, 1, 5 * Glitch.YEAR_SECONDS)),
  FAR_FUTURE_RUN((trip, first) -> trip.shiftTime(first, 10, 5 * Glitch.YEAR_SECONDS)),
  HOURS_AHEAD((trip, first) -> trip.shiftTime(first, 1, 7 * 3_600)),
  MINUTES_AHEAD((trip, first) -> trip.shiftTime(first, 1, 1_203)),
  MINUTES_BEHIND((trip, first) -> trip.shiftTime(first, 1, -203)),
  MAXIMUM_TIME((trip, first) -> trip.mapInt(first, 1, TIME_OFFSET, _ -> -1)),
  ZERO_TIME((trip, first) -> trip.mapInt(first, 3, TIME_OFFSET, _ -> 0)),
  FAR_PAST_RUN((trip, first) -> trip.shiftTime(first, 10, -20 * Glitch.YEAR_SECONDS)),
  FUTURE_THEN_PAST(
      (trip, first) ->
          trip.shiftTime(first, 1, Glitch.YEAR_SECONDS)
              .shiftTime(first + 1, 1, -Glitch.YEAR_SECONDS)),
  REPEATED((trip, first) -> trip.repeat(first, 10)),
  SWAPPED((trip, first) -> trip.reverse(first, 2)),
  NEWEST_FIRST((trip, first) -> trip.reverse(first, 10)),
  NO_FIX((trip, first) -> trip.setPosition(first, 10, 0, 0)),
  POSITION_OUT_OF_RANGE((trip, first) -> trip.setPosition(first, 10, Integer.MAX_VALUE, -1)),
  POSITION_JUMP(
      (trip, first) -> trip.mapInt(first, 2, POSITION_OFFSET, latitude -> latitude + 900_000)),
  ODOMETER_ZERO((trip, first) -> trip.mapInt(first, 10, ODOMETER_OFFSET, _ -> 0)),
  ODOMETER_SPIKE(
      (trip, first) -> trip.mapInt(first, 1, ODOMETER_OFFSET, meters -> meters + 900_000)),
  FUEL_ZERO((trip, first) -> trip.setFuel(first, 1, 0)),
  FUEL_ZERO_RUN((trip, first) -> trip.setFuel(first, 10, 0)),
  FUEL_NOT_AVAILABLE((trip, first) -> trip.setFuel(first, 10, 0xffff)),
  FUEL_SPIKE_DOWN((trip, first) -> trip.setFuel(first, 2, 700)),
  FUEL_SPIKE_UP((trip, first) -> trip.setFuel(first, 2, 4_000)),
  SLOSHING((trip, first) -> trip.setFuel(first, 6, 1_800).setFuel(first + 2, 2, 2_250));

  static final int YEAR_SECONDS = 365 * 86_400;

  private final BiConsumer<Trip, Integer> change;

  Glitch(BiConsumer<Trip, Integer> change) {
    this.change = change;
  }

  Trip addTo(Trip trip, int first) {
    change.accept(trip, first);
    return trip;
  }
}
