package dev.pawl.sandbox.runner;

/** Pages off the heap that all executors may read. */
public abstract sealed class Allocation permits NativeCode, ImageCache {
  private final Region region;
  private final long address;
  private final long sizeBytes;
  private volatile boolean isRetired;

  /** The end of what most callbacks read, from {@link #hotStart}. */
  long hotEnd;

  long hotStart;

  Allocation(Region region, long sizeBytes) {
    this.region = region;
    this.sizeBytes = Region.roundToPages(sizeBytes);
    address = region.allocate(sizeBytes);
  }

  public long getAddress() {
    return address;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns whether no further callback may start to use it. */
  public boolean isRetired() {
    return isRetired;
  }

  public void retire() {
    isRetired = true;
  }

  /** Requires that no callback uses it. */
  public void free() {
    region.free(address, sizeBytes);
  }
}
