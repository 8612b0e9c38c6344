package dev.pawl.sandbox.runner;

import com.github.icedland.iced.x86.Instruction;
import com.github.icedland.iced.x86.dec.Decoder;
import dev.pawl.sandbox.verifier.MachineCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Changes one instruction or table entry of valid machine code, and keeps the code's length. */
final class CodeMutator {
  private static final byte NOP = (byte) 0x90;
  private static final int[] DELTAS = {1, -1, 4, -4, 8, -8, 64, 128};

  private record Range(int offset, int length) {}

  private final MachineCode code;
  private final List<Range> instructions = new ArrayList<>();

  CodeMutator(MachineCode code) {
    this.code = code;
    int start = code.firstInstructionOffset();
    byte[] bytes = Arrays.copyOfRange(code.bytes(), start, code.bytes().length);
    for (Instruction instruction : new Decoder(Long.SIZE, bytes, (long) start)) {
      instructions.add(new Range((int) instruction.getIP(), instruction.getLength()));
    }
  }

  MachineCode createMutant(SplittableRandom random) {
    byte[] original = code.bytes();
    byte[] bytes = original.clone();
    int index = random.nextInt(instructions.size() - 1);
    Range target = instructions.get(index);
    int start = target.offset();
    int end = start + target.length();
    Range next = instructions.get(index + 1);
    switch (random.nextInt(8)) {
      case 0 -> Arrays.fill(bytes, start, end, NOP);
      case 1 -> Arrays.fill(bytes, start, end + next.length(), NOP);
      case 2 -> bytes[random.nextInt(start, end)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      case 3 -> bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      // The end of an instruction is its register, displacement, immediate or jump distance.
      case 4 -> {
        int offset =
            target.length() > Integer.BYTES && random.nextBoolean() ? end - Integer.BYTES : end - 1;
        bytes[offset] += (byte) DELTAS[random.nextInt(DELTAS.length)];
      }
      case 5 -> {
        System.arraycopy(original, end, bytes, start, next.length());
        System.arraycopy(original, start, bytes, start + next.length(), target.length());
      }
      default -> {
        Range source = instructions.get(random.nextInt(instructions.size()));
        Arrays.fill(
            bytes, start, end + (source.length() > target.length() ? next.length() : 0), NOP);
        int length = Math.min(source.length(), bytes.length - start);
        System.arraycopy(original, source.offset(), bytes, start, length);
      }
    }
    return new MachineCode(
        bytes,
        code.address(),
        code.firstInstructionOffset(),
        code.functionOffsets(),
        code.contextSlotCount(),
        code.stubAddresses());
  }
}
