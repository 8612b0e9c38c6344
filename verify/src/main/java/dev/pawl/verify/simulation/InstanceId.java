package dev.pawl.verify.simulation;

/** Names an instance. */
record InstanceId(int streamId, String module, String key) {
  @Override
  public String toString() {
    return streamId + "/" + module + "/" + key;
  }
}
