package dev.pawl.protocol;

/**
 * What some callbacks did, with those of timers and upgrades.
 *
 * @param outputCount includes forwarded messages
 * @param deadLetterBytes about what the traps' dead letters were charged
 */
public record CallbackCounts(
    long callbackCount, long trapCount, long fuelUsed, long outputCount, long deadLetterBytes) {
  public static final CallbackCounts ZERO = new CallbackCounts(0, 0, 0, 0, 0);

  public CallbackCounts add(CallbackCounts other) {
    return addMultiple(other, 1);
  }

  public CallbackCounts subtract(CallbackCounts other) {
    return addMultiple(other, -1);
  }

  private CallbackCounts addMultiple(CallbackCounts other, int factor) {
    return new CallbackCounts(
        callbackCount + factor * other.callbackCount,
        trapCount + factor * other.trapCount,
        fuelUsed + factor * other.fuelUsed,
        outputCount + factor * other.outputCount,
        deadLetterBytes + factor * other.deadLetterBytes);
  }
}
