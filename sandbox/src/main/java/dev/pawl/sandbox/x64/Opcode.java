package dev.pawl.sandbox.x64;

/**
 * The instructions with one register and one {@link Operand}. The register is the destination, but
 * for a name with {@code STORE}.
 */
public enum Opcode {
  MOV(0, 0x8B),
  MOV_STORE(0, 0x89),
  MOV_STORE_8(0, 0x88),
  MOV_STORE_16(0x66, 0x89),
  MOVSX_8(0, 0x0FBE),
  MOVZX_8(0, 0x0FB6),
  MOVSX_16(0, 0x0FBF),
  MOVZX_16(0, 0x0FB7),
  MOVSXD(0, 0x63),
  LEA(0, 0x8D),
  TEST(0, 0x85),
  IMUL(0, 0x0FAF),
  LZCNT(0xF3, 0x0FBD),
  TZCNT(0xF3, 0x0FBC),
  POPCNT(0xF3, 0x0FB8),
  /** With 64 bits, {@code movq}. */
  MOVD(0x66, 0x0F6E),
  MOVD_STORE(0x66, 0x0F7E),
  MOVAPS(0, 0x0F28),
  XORPS(0, 0x0F57),
  UCOMISS(0, 0x0F2E),
  UCOMISD(0x66, 0x0F2E),
  ADDSS(0xF3, 0x0F58),
  ADDSD(0xF2, 0x0F58),
  SUBSS(0xF3, 0x0F5C),
  SUBSD(0xF2, 0x0F5C),
  MULSS(0xF3, 0x0F59),
  MULSD(0xF2, 0x0F59),
  DIVSS(0xF3, 0x0F5E),
  DIVSD(0xF2, 0x0F5E),
  SQRTSS(0xF3, 0x0F51),
  SQRTSD(0xF2, 0x0F51),
  CVTSS2SD(0xF3, 0x0F5A),
  CVTSD2SS(0xF2, 0x0F5A),
  CVTSI2SS(0xF3, 0x0F2A),
  CVTSI2SD(0xF2, 0x0F2A),
  CVTTSD2SI(0xF2, 0x0F2C),
  // An immediate byte follows each of these.
  CMPSS(0xF3, 0x0FC2),
  CMPSD(0xF2, 0x0FC2),
  ROUNDSS(0x66, 0x0F3A0A),
  ROUNDSD(0x66, 0x0F3A0B);

  final int prefix;
  final int code;

  Opcode(int prefix, int code) {
    this.prefix = prefix;
    this.code = code;
  }
}
