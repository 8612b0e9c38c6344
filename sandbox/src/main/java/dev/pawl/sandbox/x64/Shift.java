package dev.pawl.sandbox.x64;

/** The shifts and rotations. */
public enum Shift {
  ROL(0),
  ROR(1),
  SHL(4),
  SHR(5),
  SAR(7);

  final int extension;

  Shift(int extension) {
    this.extension = extension;
  }
}
