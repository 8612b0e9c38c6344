package dev.pawl.sandbox.runner;

import static dev.pawl.sandbox.machine.LinearMemory.BLOCK_BYTES;
import static dev.pawl.sandbox.x64.Operand.ofMemory;
import static dev.pawl.sandbox.x64.Register.R15;
import static dev.pawl.sandbox.x64.Register.RBX;

import dev.pawl.sandbox.api.ExecutionLevel;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.sandbox.compiler.ContextLayout;
import dev.pawl.sandbox.x64.Operand;
import dev.pawl.sandbox.x64.Register;

/**
 * The part of the context that only Java and the stubs use, as offsets from address 0 of the linear
 * memory. It lies below the slots, which are all that verified code can reach, and above the stack.
 */
final class HostContext {
  private static final int END = -(Long.BYTES * ContextLayout.MAX_SLOT_COUNT + 64);

  /** The guest's registers during an exit, by their numbers. That includes its stack and fuel. */
  static final int REGISTERS = END - Long.BYTES * Register.COUNT;

  static final int FUEL = getRegisterOffset(R15);
  static final int HOST_STACK = REGISTERS - 8;
  static final int SHADOW = REGISTERS - 16;
  static final int MEMORY_BYTES = REGISTERS - 24;
  static final int MAPPED_COUNT = REGISTERS - 32;

  /** Nonzero unless {@link ExecutionLevel#chargesFirstTouchByStart}. */
  static final int MAPS_WHOLE_ACCESS = REGISTERS - 40;

  // The fields of the ImageCache.
  static final int IMAGE_TABLE = REGISTERS - 48;
  static final int IMAGE_FIRST_BLOCK = REGISTERS - 56;
  static final int IMAGE_BLOCK_COUNT = REGISTERS - 64;

  /** Two ranges to prefetch, each as its start and its end. */
  static final int PREFETCH_RANGES = REGISTERS - 96;

  /** The 16 bytes of {@code xmm15}; see {@link CrashReports}. */
  static final int MODULE_TAG = REGISTERS - 112;

  static final int ENTRY = REGISTERS - 120;

  /** Half a block of 255, and then the shadow of the second half of a block with no successor. */
  static final int SHADOW_PATTERNS = REGISTERS - 128 - BLOCK_BYTES;

  /** The address of each mapped block, in 4 bytes. */
  static final int MAPPED_LIST =
      SHADOW_PATTERNS - GuestRuntime.MAX_MEMORY_BYTES / BLOCK_BYTES * Integer.BYTES;

  /** The offset spreads the stack's top and the context over the sets of the cache. */
  static final int STACK_TOP = MAPPED_LIST - 1024;

  /** Leaves room for three of the largest frames, a stub, and the frame of a signal handler. */
  static final int SIZE_BYTES = 1 << 20;

  private HostContext() {}

  static int getRegisterOffset(int register) {
    return REGISTERS + Long.BYTES * register;
  }

  static Operand locate(int offset) {
    return ofMemory(RBX, offset);
  }
}
