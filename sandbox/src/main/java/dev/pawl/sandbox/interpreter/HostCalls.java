package dev.pawl.sandbox.interpreter;

import dev.pawl.sandbox.api.GuestHost;
import dev.pawl.sandbox.api.Trap;
import dev.pawl.sandbox.code.HostFunction;
import dev.pawl.sandbox.code.Instruction;
import dev.pawl.sandbox.code.Op;
import dev.pawl.sandbox.machine.Machine;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Checks, charges for and forwards a guest's host calls, on the executor's thread. */
public final class HostCalls {

  private static final int MAX_MESSAGE_BYTES = 1024;

  /** The cost of any call, low enough to rewrite the whole state with calls of one byte. */
  private static final int CALL_WORDS = 2;

  /** The further cost of a call that makes the host record something. */
  private static final int EFFECT_WORDS = 32;

  private HostCalls() {}

  /** Executes a {@link Op#CALL_HOST} word. {@code host} is null during initialization. */
  public static void execute(
      Machine machine, CompiledModule module, long word, @Nullable GuestHost host) {
    HostFunction function = HostFunction.get(Instruction.getD(word));
    int result = Instruction.getA(word);
    int first = (int) machine.getRegister(Instruction.getB(word));
    long wideSecond = machine.getRegister(Instruction.getC(word));
    int second = (int) wideSecond;
    int third = (int) machine.getRegister(result);
    if (function == HostFunction.ABORT) {
      throw createAbortTrap(machine, first, second);
    }
    if (function == HostFunction.ASSEMBLYSCRIPT_ABORT) {
      throw new Trap(
          "abort: %s at %s:%d"
              .formatted(readString(machine, first), readString(machine, second), third));
    }
    if (function == HostFunction.CONFIG_SIZE) {
      machine.charge(CALL_WORDS);
      machine.setRegister(result, module.config().length);
      return;
    }
    if (function == HostFunction.CONFIG_READ) {
      readConfig(machine, module.config(), first, second, third);
      return;
    }
    if (host == null) {
      throw new Trap(
          function.getImportName()
              + " can only be called from a callback, not during initialization");
    }
    machine.charge(CALL_WORDS);
    switch (function) {
      case INPUT_SIZE -> machine.setRegister(result, host.getInputSize());
      case INPUT_READ -> host.readInput(machine.accessMemory(first, third), first, second, third);
      case KEY_READ ->
          machine.setRegister(
              result, host.readKey(machine.accessMemory(first, second), first, second));
      case STATE_SIZE -> machine.setRegister(result, host.getStateSize());
      case STATE_RESIZE -> {
        machine.chargeBytes(
            Math.abs(Math.clamp(first, 0, GuestHost.MAX_STATE_BYTES) - host.getStateSize()));
        host.resizeState(first);
      }
      case STATE_READ -> host.readState(machine.accessMemory(first, third), first, second, third);
      case STATE_WRITE ->
          host.writeState(first, machine.accessMemory(second, third), second, third);
      case NOW_MILLIS -> machine.setRegister(result, host.getNowMillis());
      case RANDOM_U64 -> machine.setRegister(result, host.nextRandom());
      case ASSEMBLYSCRIPT_SEED ->
          machine.setRegister(result, Double.doubleToLongBits((double) (host.drawSeed() >>> 11)));
      case ASSEMBLYSCRIPT_NOW ->
          machine.setRegister(result, Double.doubleToLongBits((double) host.getNowMillis()));
      default -> {
        machine.charge(EFFECT_WORDS);
        switch (function) {
          case EMIT -> host.emit(machine.accessMemory(first, second), first, second);
          case SEND -> send(machine, host, first, second, third);
          case ASSEMBLYSCRIPT_LOG -> {
            byte[] line = readString(machine, first).getBytes(StandardCharsets.UTF_8);
            machine.charge(line.length);
            host.log(line, 0, line.length);
          }
          case TIMER_SET -> host.setTimer(first, wideSecond);
          case TIMER_CANCEL -> host.cancelTimer(first);
          default -> host.log(machine.accessMemory(first, second), first, second);
        }
      }
    }
  }

  private static void send(Machine machine, GuestHost host, int stream, int streamLength, int key) {
    long operands = machine.code[machine.pc++];
    int keyLength = (int) machine.getRegister(Instruction.getA(operands));
    int source = (int) machine.getRegister(Instruction.getB(operands));
    int length = (int) machine.getRegister(Instruction.getC(operands));
    machine.accessMemory(stream, streamLength);
    machine.accessMemory(key, keyLength);
    host.send(
        machine.accessMemory(source, length), stream, streamLength, key, keyLength, source, length);
  }

  private static void readConfig(
      Machine machine, byte[] config, int destination, int offset, int length) {
    machine.charge(CALL_WORDS);
    byte[] memory = machine.accessMemory(destination, length);
    Trap.checkRange("config_read", offset, length, config.length);
    System.arraycopy(config, offset, memory, destination, length);
  }

  private static Trap createAbortTrap(Machine machine, int address, int length) {
    byte[] memory = machine.accessMemory(address, length);
    int shownBytes = Math.min(length, MAX_MESSAGE_BYTES);
    return new Trap("abort: " + new String(memory, address, shownBytes, StandardCharsets.UTF_8));
  }

  /** Reads an AssemblyScript string: UTF-16, preceded by its length in bytes. */
  private static String readString(Machine machine, int address) {
    if (address == 0) {
      return "null";
    }
    ByteBuffer memory = ByteBuffer.wrap(machine.accessMemory(address - 4, 4));
    int length = memory.order(ByteOrder.LITTLE_ENDIAN).getInt(address - 4);
    int shownBytes = Math.clamp(length, 0, MAX_MESSAGE_BYTES);
    return new String(
        machine.accessMemory(address, shownBytes), address, shownBytes, StandardCharsets.UTF_16LE);
  }
}
