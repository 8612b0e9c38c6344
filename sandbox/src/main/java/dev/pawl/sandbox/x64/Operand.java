package dev.pawl.sandbox.x64;

import java.util.stream.IntStream;

/** The register {@code base}, or the memory at {@code base + (index << scale) + displacement}. */
public record Operand(boolean isRegister, int base, int index, int scale, int displacement) {
  private static final Operand[] REGISTERS =
      IntStream.range(0, Register.COUNT)
          .mapToObj(register -> new Operand(true, register, Register.NONE, 0, 0))
          .toArray(Operand[]::new);

  public static Operand ofRegister(int register) {
    return REGISTERS[register];
  }

  public static Operand ofMemory(int base, int displacement) {
    return ofMemory(base, Register.NONE, displacement);
  }

  public static Operand ofMemory(int base, int index, int displacement) {
    return ofMemory(base, index, 0, displacement);
  }

  public static Operand ofMemory(int base, int index, int scale, int displacement) {
    return new Operand(false, base, index, scale, displacement);
  }
}
