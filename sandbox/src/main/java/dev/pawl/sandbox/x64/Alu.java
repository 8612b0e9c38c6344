package dev.pawl.sandbox.x64;

/** The two-operand integer operations, in the order of their encoding. */
public enum Alu {
  ADD,
  OR,
  ADC,
  SBB,
  AND,
  SUB,
  XOR,
  CMP
}
