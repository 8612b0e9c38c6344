package dev.pawl.engine.feature;

/** Drops what a leader keeps in memory of an erased key. */
public interface ErasureListener {
  void onKeyErased(int streamId, String key);
}
