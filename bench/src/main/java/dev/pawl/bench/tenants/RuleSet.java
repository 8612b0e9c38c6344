package dev.pawl.bench.tenants;

import java.util.Locale;

/** Whether optimization may use a rule. */
public enum RuleSet {
  PROFILED,
  /** Only measured, to show whether a gain carries over to code that was not profiled. */
  NEVER_PROFILED;

  /** Returns the name on the command line, which is also that of the rules' directory. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
