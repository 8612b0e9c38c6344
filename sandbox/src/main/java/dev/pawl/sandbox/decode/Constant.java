package dev.pawl.sandbox.decode;

import dev.pawl.sandbox.api.InvalidModuleException;
import dev.pawl.sandbox.code.ValueType;

/** A literal value, with its bits as a register holds them. */
record Constant(ValueType type, long bits) {
  /** Reads the operand of {@code t.const} or {@code ref.null}. */
  static Constant read(int opcode, BinaryReader reader) throws InvalidModuleException {
    return switch (opcode) {
      case 0x41 -> new Constant(ValueType.I32, reader.readSigned(32));
      case 0x42 -> new Constant(ValueType.I64, reader.readSigned(64));
      case 0x43 -> new Constant(ValueType.F32, (int) reader.readLittleEndian(4));
      case 0x44 -> new Constant(ValueType.F64, reader.readLittleEndian(8));
      default -> new Constant(ModuleDefinition.readReferenceType(reader), ModuleDefinition.ABSENT);
    };
  }
}
