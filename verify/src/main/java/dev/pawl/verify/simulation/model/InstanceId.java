package dev.pawl.verify.simulation.model;

/** Names an instance. */
public record InstanceId(int streamId, String module, String key) {
  @Override
  public String toString() {
    return streamId + "/" + module + "/" + key;
  }
}
