package dev.pawl.engine.metrics;

import java.util.concurrent.atomic.AtomicLong;

/** A number that one thread changes, without a fence, and any thread reads. */
public final class Counter {
  private final AtomicLong value = new AtomicLong();

  public void add(long amount) {
    value.setOpaque(value.getPlain() + amount);
  }

  public void set(long amount) {
    value.setOpaque(amount);
  }

  public long get() {
    return value.getOpaque();
  }
}
