package dev.pawl.control.blob;

/** Runs an action once a number of steps have ended, or at once if there is none. */
final class Countdown {
  private final Runnable onZero;
  private int remainingCount;

  Countdown(int stepCount, Runnable onZero) {
    this.onZero = onZero;
    remainingCount = stepCount + 1;
    countDown();
  }

  void countDown() {
    if (--remainingCount == 0) {
      onZero.run();
    }
  }
}
