package dev.pawl.sandbox.api;

/**
 * The host side of the guest ABI.
 *
 * <p>Before each call the executor has charged fuel and checked that the range of {@code memory} is
 * valid. The host checks every other argument, which may be negative, and throws {@link Trap}.
 */
public interface GuestHost {
  int MAX_STATE_BYTES = 1 << 16;

  int getInputSize();

  void readInput(byte[] memory, int destination, int offset, int length);

  /** Copies at most {@code capacity} bytes of the key and returns the copied length. */
  int readKey(byte[] memory, int destination, int capacity);

  int getStateSize();

  void resizeState(int size);

  void readState(byte[] memory, int destination, int offset, int length);

  void writeState(int offset, byte[] memory, int source, int length);

  void emit(byte[] memory, int source, int length);

  /** Sends a message to a key of a stream. All three are ranges of {@code memory}. */
  void send(
      byte[] memory, int stream, int streamLength, int key, int keyLength, int source, int length);

  long getNowMillis();

  long nextRandom();

  /** Returns the seed of a generator that the guest keeps, and seeds only once. */
  default long drawSeed() {
    return nextRandom();
  }

  void setTimer(int id, long deadlineMillis);

  void cancelTimer(int id);

  void log(byte[] memory, int source, int length);
}
