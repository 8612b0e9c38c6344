package dev.pawl.bench.tenants;

import java.util.Locale;

/** The language of a rule. */
public enum Language {
  JAVASCRIPT("js"),
  RUST("rs"),
  GO("go");

  final String extension;

  Language(String extension) {
    this.extension = extension;
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
