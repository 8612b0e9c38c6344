package dev.pawl.engine.metrics;

/** What one event loop has done for one tenant, as a leader. */
public record TenantMetrics(
    Counter applied, Counter duplicates, Counter refusals, Counter traps, Counter fuel) {
  TenantMetrics() {
    this(new Counter(), new Counter(), new Counter(), new Counter(), new Counter());
  }
}
