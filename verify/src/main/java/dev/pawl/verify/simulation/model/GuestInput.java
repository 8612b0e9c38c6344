package dev.pawl.verify.simulation.model;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.verify.simulation.cluster.DurabilityMonitor;
import dev.pawl.verify.simulation.cluster.Environment;
import dev.pawl.verify.simulation.cluster.Scenario;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A message's payload, which tells the guest what to do.
 *
 * <pre>
 * | marker u64 | message id u64 | action i32 | argument i32 | delay millis i32 | padding |
 * </pre>
 *
 * @param argument a state size or a timer id
 */
public record GuestInput(
    long messageId, Action action, int argument, int delayMillis, int paddingBytes) {
  private static final int HEADER_BYTES = 28;
  private static final int MAX_DELAY_MILLIS = 1_500;
  private static final List<Action> REWRITING_ACTIONS =
      List.of(Action.RESIZE, Action.FILL, Action.FILL, Action.FILL, Action.FILL, Action.FILL);
  private static final List<Action> WEIGHTED_ACTIONS =
      Stream.of(Action.values())
          .flatMap(action -> Collections.nCopies(action.weight, action).stream())
          .toList();

  /** In the order of the guest's branch table. The last three may trap. */
  public enum Action {
    IGNORE(10),
    UPDATE(200),
    RESIZE(30),
    TRUNCATE_AND_RESIZE(10),
    FILL(20),
    EMIT_THREE(20),
    SET_TIMER(80),
    CANCEL_TIMER(15),
    EXPIRE(10),
    TRAP(4),
    TRAP_IF_RANDOM_IS_ODD(16),
    EXHAUST_FUEL(1);

    private final int weight;

    Action(int weight) {
      this.weight = weight;
    }
  }

  public static GuestInput draw(Environment environment, long messageId, Scenario scenario) {
    int maxStateBytes = scenario.maxStateBytes();
    int minStateBytes = scenario.rewritesStates() ? maxStateBytes / 4 : GuestModel.MIN_STATE_BYTES;
    RandomGenerator random = environment.getRandom();
    Action action =
        environment.drawElement(
            scenario.rewritesStates() && environment.drawBoolean(0.85)
                ? REWRITING_ACTIONS
                : WEIGHTED_ACTIONS);
    int argument =
        switch (action) {
          case SET_TIMER, CANCEL_TIMER -> random.nextInt(GuestModel.TIMER_COUNT);
          default ->
              (int)
                  Math.min(
                      maxStateBytes, environment.drawLogUniform(minStateBytes, 2L * maxStateBytes));
        };
    int paddingBytes = (int) environment.drawLogUniform(1, 500);
    return new GuestInput(
        messageId, action, argument, random.nextInt(-100, MAX_DELAY_MILLIS), paddingBytes);
  }

  public static long readMessageId(byte[] payload) {
    return Bytes.getLong(payload, Long.BYTES);
  }

  byte[] encode() {
    byte[] payload = new byte[HEADER_BYTES + paddingBytes];
    Arrays.fill(payload, (byte) messageId);
    ByteBuffer.wrap(payload)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(DurabilityMonitor.MARKER)
        .putLong(messageId)
        .putInt(action.ordinal())
        .putInt(argument)
        .putInt(delayMillis);
    return payload;
  }
}
