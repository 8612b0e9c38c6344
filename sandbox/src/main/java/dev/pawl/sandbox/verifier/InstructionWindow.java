package dev.pawl.sandbox.verifier;

import com.github.icedland.iced.x86.Code;
import com.github.icedland.iced.x86.EncodingKind;
import com.github.icedland.iced.x86.Instruction;
import com.github.icedland.iced.x86.dec.ByteArrayCodeReader;
import com.github.icedland.iced.x86.dec.Decoder;
import com.github.icedland.iced.x86.info.MandatoryPrefix;
import dev.pawl.sandbox.verifier.VerificationException.Rule;
import java.util.Arrays;

/**
 * Decodes the code in order, a few instructions ahead. It rejects invalid encodings and redundant
 * prefixes, on whose meaning processors and decoders may differ.
 */
final class InstructionWindow {
  private static final int CAPACITY = 8;
  private static final int OPERAND_SIZE_PREFIX = 0x66;

  private final MachineCode code;
  private final ByteArrayCodeReader reader;
  private final Decoder decoder;
  private final Instruction[] instructions = new Instruction[CAPACITY];
  private int firstIndex;

  InstructionWindow(MachineCode code) {
    this.code = code;
    int start = code.firstInstructionOffset();
    reader = new ByteArrayCodeReader(code.bytes(), start, code.bytes().length - start);
    decoder = new Decoder(Long.SIZE, reader, code.address() + start);
    Arrays.setAll(instructions, _ -> new Instruction());
    advance(CAPACITY);
  }

  boolean hasInstruction() {
    return !peek(0).isInvalid();
  }

  /** Returns the instruction {@code distance} after the current one. It is invalid past the end. */
  Instruction peek(int distance) {
    return instructions[(firstIndex + distance) % CAPACITY];
  }

  int getOffset() {
    return getOffset(peek(0));
  }

  /** Returns the exception for a current instruction that breaks {@code rule}. */
  VerificationException createException(Rule rule) {
    return new VerificationException(rule, getOffset());
  }

  void advance(int instructionCount) {
    for (int i = 0; i < instructionCount; i++) {
      Instruction instruction = instructions[firstIndex];
      firstIndex = (firstIndex + 1) % CAPACITY;
      if (reader.canReadByte()) {
        decoder.decode(instruction);
        checkEncoding(instruction);
      } else {
        instruction.clear();
      }
    }
  }

  private int getOffset(Instruction instruction) {
    return (int) (instruction.getIP() - code.address());
  }

  private void checkEncoding(Instruction instruction) {
    int offset = getOffset(instruction);
    if (instruction.isInvalid() || instruction.getEncoding() != EncodingKind.LEGACY) {
      throw new VerificationException(Rule.INSTRUCTION, offset);
    }
    int position = offset;
    int requiredPrefix = getRequiredPrefix(instruction);
    if (requiredPrefix != 0 && getByte(position++) != requiredPrefix) {
      throw new VerificationException(Rule.PREFIX, offset);
    }
    if (isRex(getByte(position))) {
      position++;
    }
    if (isRex(getByte(position)) || isLegacyPrefix(getByte(position))) {
      throw new VerificationException(Rule.PREFIX, offset);
    }
  }

  private int getByte(int offset) {
    return Byte.toUnsignedInt(code.bytes()[offset]);
  }

  /** Returns the one legacy prefix that {@code instruction} must have, or 0. */
  private static int getRequiredPrefix(Instruction instruction) {
    if (instruction.getCode() == Code.MOV_RM16_R16
        || instruction.getCode() == Code.MOV_RM16_IMM16) {
      return OPERAND_SIZE_PREFIX;
    }
    return switch (instruction.getOpCode().getMandatoryPrefix()) {
      case MandatoryPrefix.P66 -> OPERAND_SIZE_PREFIX;
      case MandatoryPrefix.PF2 -> 0xF2;
      case MandatoryPrefix.PF3 -> 0xF3;
      default -> 0;
    };
  }

  private static boolean isRex(int value) {
    return (value & 0xF0) == 0x40;
  }

  private static boolean isLegacyPrefix(int value) {
    return switch (value) {
      case 0x26, 0x2E, 0x36, 0x3E, 0x64, 0x65, 0x66, 0x67, 0xF0, 0xF2, 0xF3 -> true;
      default -> false;
    };
  }
}
