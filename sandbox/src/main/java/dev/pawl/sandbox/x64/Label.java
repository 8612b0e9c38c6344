package dev.pawl.sandbox.x64;

import org.jspecify.annotations.Nullable;

/** A position in a {@link Section}, or a fixed address. */
public final class Label {
  private @Nullable Section section;
  private int position;
  private int referenceIndex;
  private final long fixedAddress;

  public Label() {
    this(0);
  }

  public Label(long fixedAddress) {
    this.fixedAddress = fixedAddress;
  }

  /** {@code position} excludes the {@code referenceIndex} references before it. */
  void bind(Section section, int position, int referenceIndex) {
    this.section = section;
    this.position = position;
    this.referenceIndex = referenceIndex;
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isIn(Section other) {
    return section == other;
  }

  /** Requires that its section has been relaxed. */
  public long getAddress() {
    if (section == null && fixedAddress == 0) {
      throw new IllegalStateException("the label is not bound");
    }
    return section == null ? fixedAddress : section.getAddress(position, referenceIndex);
  }
}
