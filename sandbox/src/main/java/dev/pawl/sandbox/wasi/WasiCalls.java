package dev.pawl.sandbox.wasi;

import static dev.pawl.sandbox.code.Instruction.FIRST_LOCAL;
import static java.util.Objects.requireNonNull;

import dev.pawl.sandbox.api.GuestHost;
import dev.pawl.sandbox.api.Trap;
import dev.pawl.sandbox.code.Instruction;
import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.code.WasiFunction;
import dev.pawl.sandbox.machine.Machine;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic part of WASI preview 1, on the executor's thread. A guest has the recorded time
 * and random values, an empty standard input, and the log as its standard output and error.
 */
public final class WasiCalls {
  private static final WasiFunction[] FUNCTIONS = WasiFunction.values();

  private static final int SUCCESS = 0;
  private static final int EBADF = 8;
  private static final int EINVAL = 28;
  private static final int ENOTSUP = 58;
  private static final int ESPIPE = 70;

  private static final int LAST_DESCRIPTOR = 2;
  private static final int LAST_CLOCK_ID = 3;
  private static final byte CHARACTER_DEVICE = 2;
  private static final long READ_RIGHT = 1 << 1;
  private static final long WRITE_RIGHT = 1 << 6;
  private static final int CLOCK_EVENT = 0;
  private static final int ABSOLUTE_TIME_FLAG = 1;

  private static final int IOVEC_BYTES = 8;
  private static final int FDSTAT_BYTES = 24;
  private static final int SUBSCRIPTION_BYTES = 48;
  private static final int EVENT_BYTES = 32;

  private static final int CALL_WORDS = 16;
  private static final int WORDS_PER_VECTOR_ENTRY = 16;

  private final Machine machine;
  private final StandardStreams streams = new StandardStreams();
  private final InitializationHost initializationHost = new InitializationHost();

  /** A sleep returns at once, and moves the clocks for the rest of the callback. */
  private long sleptNanos;

  private boolean hasBeenCalled;
  private @Nullable Transfer pendingTransfer;

  public WasiCalls(Machine machine) {
    this.machine = machine;
  }

  /** Forgets the previous callback. */
  public void reset() {
    if (hasBeenCalled) {
      hasBeenCalled = false;
      sleptNanos = 0;
      pendingTransfer = null;
      streams.clear();
    }
  }

  /** Logs the unfinished lines of a callback that has ended. */
  public void flushLines(@Nullable GuestHost host) {
    if (hasBeenCalled && host != null) {
      streams.flushLines(host);
    }
  }

  /** Returns the text on standard error that best explains a trap. It may be empty. */
  public String getErrorText() {
    return streams.getErrorText();
  }

  /** Returns whether the last call has used up its slice, and must {@link #resume} in the next. */
  public boolean isPending() {
    return pendingTransfer != null;
  }

  /** Runs one slice of the pending call. The guest must not run until that call has ended. */
  public void resume() {
    if (requireNonNull(pendingTransfer).runSlice(Math.max(1, machine.sliceWords))) {
      pendingTransfer = null;
    }
  }

  /**
   * Executes a {@link Op#CALL_WASI} word; see {@link #isPending}. {@code host} is null during
   * initialization.
   */
  public void execute(long word, @Nullable GuestHost host) {
    hasBeenCalled = true;
    machine.charge(CALL_WORDS);
    WasiFunction function = FUNCTIONS[Instruction.getD(word)];
    machine.setRegister(
        Instruction.getA(word), call(function, host == null ? initializationHost : host));
  }

  private int call(WasiFunction function, GuestHost host) {
    return switch (function) {
      case ARGS_GET, ENVIRON_GET, SCHED_YIELD -> SUCCESS;
      case ARGS_SIZES_GET, ENVIRON_SIZES_GET -> {
        storeInt(getArgument(0), 0);
        storeInt(getArgument(1), 0);
        yield SUCCESS;
      }
      case CLOCK_RES_GET -> storeClockValue(getArgument(1), TimeUnit.MILLISECONDS.toNanos(1));
      case CLOCK_TIME_GET -> storeClockValue(getArgument(2), getNowNanos(host));
      case RANDOM_GET -> fillRandom(getArgument(0), getArgument(1), host);
      case POLL_ONEOFF -> poll(getArgument(0), getArgument(1), getArgument(2), host);
      case PROC_EXIT -> throw new Trap("exit with status " + getArgument(0));
      case PROC_RAISE, PATH_SYMLINK -> ENOTSUP;
      case FD_PRESTAT_GET, FD_PRESTAT_DIR_NAME -> EBADF;
      default -> isOpen(getArgument(0)) ? callOnDescriptor(function, getArgument(0), host) : EBADF;
    };
  }

  private int callOnDescriptor(WasiFunction function, int descriptor, GuestHost host) {
    return switch (function) {
      case FD_WRITE ->
          descriptor == 0 ? EBADF : write(descriptor, getArgument(1), getArgument(2), host);
      case FD_READ -> descriptor == 0 ? storeInt(getArgument(3), 0) : EBADF;
      case FD_FDSTAT_GET -> {
        clearRange(getArgument(1), FDSTAT_BYTES)
            .put(0, CHARACTER_DEVICE)
            .putLong(8, descriptor == 0 ? READ_RIGHT : WRITE_RIGHT);
        yield SUCCESS;
      }
      case FD_SEEK, FD_TELL -> ESPIPE;
      case FD_CLOSE, FD_SYNC, FD_DATASYNC -> SUCCESS;
      default -> ENOTSUP;
    };
  }

  private long getNowNanos(GuestHost host) {
    return TimeUnit.MILLISECONDS.toNanos(host.getNowMillis()) + sleptNanos;
  }

  private int storeClockValue(int address, long nanos) {
    if (Integer.compareUnsigned(getArgument(0), LAST_CLOCK_ID) > 0) {
      return EINVAL;
    }
    accessRange(address, Long.BYTES).putLong(0, nanos);
    return SUCCESS;
  }

  private int fillRandom(int address, int length, GuestHost host) {
    ByteBuffer range = accessRange(address, Integer.toUnsignedLong(length));
    machine.charge(length);
    return startTransfer(new RandomFill(range, host));
  }

  private int write(int descriptor, int vectorAddress, int entryCount, GuestHost host) {
    ByteBuffer vector = accessVector(vectorAddress, entryCount, IOVEC_BYTES);
    return startTransfer(new VectorWrite(descriptor, vector, host));
  }

  private int startTransfer(Transfer transfer) {
    pendingTransfer = transfer;
    resume();
    return SUCCESS;
  }

  /** Reports the subscription that is ready first. A descriptor always is. */
  private int poll(int subscriptionsAddress, int eventsAddress, int count, GuestHost host) {
    if (count == 0) {
      return EINVAL;
    }
    ByteBuffer subscriptions = accessVector(subscriptionsAddress, count, SUBSCRIPTION_BYTES);
    int firstOffset = 0;
    long firstDelayNanos = Long.MAX_VALUE;
    for (int offset = 0; offset < subscriptions.limit(); offset += SUBSCRIPTION_BYTES) {
      long delayNanos = getDelayNanos(subscriptions, offset, host);
      if (delayNanos < firstDelayNanos) {
        firstOffset = offset;
        firstDelayNanos = delayNanos;
      }
    }
    sleptNanos += Math.min(firstDelayNanos, Long.MAX_VALUE - getNowNanos(host));
    long userData = subscriptions.getLong(firstOffset);
    byte type = subscriptions.get(firstOffset + 8);
    boolean isValid = type == CLOCK_EVENT || isOpen(subscriptions.getInt(firstOffset + 16));
    clearRange(eventsAddress, EVENT_BYTES)
        .putLong(0, userData)
        .putShort(8, (short) (isValid ? SUCCESS : EBADF))
        .put(10, type);
    return storeInt(getArgument(3), 1);
  }

  private long getDelayNanos(ByteBuffer subscriptions, int offset, GuestHost host) {
    if (subscriptions.get(offset + 8) != CLOCK_EVENT) {
      return 0;
    }
    long unsignedNanos = subscriptions.getLong(offset + 24);
    long timeoutNanos = unsignedNanos < 0 ? Long.MAX_VALUE : unsignedNanos;
    boolean isAbsolute = (subscriptions.get(offset + 40) & ABSOLUTE_TIME_FLAG) != 0;
    return isAbsolute ? Math.max(timeoutNanos - getNowNanos(host), 0) : timeoutNanos;
  }

  private static boolean isOpen(int descriptor) {
    return descriptor >= 0 && descriptor <= LAST_DESCRIPTOR;
  }

  /** An import's own function makes the call, so the arguments are its locals. */
  private int getArgument(int index) {
    return (int) machine.getRegister(FIRST_LOCAL + index);
  }

  private int storeInt(int address, int value) {
    accessRange(address, Integer.BYTES).putInt(0, value);
    return SUCCESS;
  }

  private ByteBuffer accessVector(int address, int count, int entryBytes) {
    machine.charge(Integer.toUnsignedLong(count) * WORDS_PER_VECTOR_ENTRY);
    return accessRange(address, Integer.toUnsignedLong(count) * entryBytes);
  }

  private ByteBuffer clearRange(int address, int length) {
    Arrays.fill(machine.accessMemory(address, length), address, address + length, (byte) 0);
    return accessRange(address, length);
  }

  private ByteBuffer accessRange(int address, long length) {
    machine.mapMemory(Integer.toUnsignedLong(address), length);
    return ByteBuffer.wrap(machine.memory.getBytes())
        .slice(address, (int) length)
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  /**
   * The work of a call that may outlast a slice. It is charged in advance, as if it took one step,
   * so its fuel and its traps do not depend on the slices.
   */
  private interface Transfer {
    /**
     * Does the work that about {@code maxWords} have paid for, and returns whether it has ended.
     */
    boolean runSlice(long maxWords);
  }

  private record RandomFill(ByteBuffer range, GuestHost host) implements Transfer {
    @Override
    public boolean runSlice(long maxWords) {
      long end = Math.min(range.limit(), range.position() + maxWords);
      while (range.position() < end) {
        long bits = host.nextRandom();
        if (range.remaining() >= Long.BYTES) {
          range.putLong(bits);
        } else {
          for (; range.hasRemaining(); bits >>>= Byte.SIZE) {
            range.put((byte) bits);
          }
        }
      }
      return !range.hasRemaining();
    }
  }

  private final class VectorWrite implements Transfer {
    private final int descriptor;
    private final ByteBuffer vector;
    private final GuestHost host;
    private int writtenBytes;

    // The rest of the current entry.
    private int address;
    private int remainingBytes;

    VectorWrite(int descriptor, ByteBuffer vector, GuestHost host) {
      this.descriptor = descriptor;
      this.vector = vector;
      this.host = host;
    }

    @Override
    public boolean runSlice(long maxWords) {
      for (long words = 0; remainingBytes > 0 || vector.hasRemaining(); ) {
        if (words >= maxWords) {
          return false;
        } else if (remainingBytes == 0) {
          startEntry();
          words += WORDS_PER_VECTOR_ENTRY;
        } else {
          int length = (int) Math.min(remainingBytes, maxWords - words);
          streams.write(descriptor, machine.memory.getBytes(), address, length, host);
          address += length;
          remainingBytes -= length;
          words += length;
        }
      }
      storeInt(getArgument(3), writtenBytes);
      return true;
    }

    private void startEntry() {
      address = vector.getInt();
      remainingBytes = vector.getInt();
      var _ = machine.accessMemory(address, remainingBytes);
      // The host handles each byte, and each may end a line.
      machine.charge(remainingBytes);
      writtenBytes += remainingBytes;
    }
  }
}
