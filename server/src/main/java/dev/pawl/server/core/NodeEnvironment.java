package dev.pawl.server.core;

import dev.pawl.control.blob.NodeBlobs;
import dev.pawl.control.node.PeerDirectory;
import dev.pawl.engine.runtime.EngineConfig;
import dev.pawl.engine.runtime.QueryEvaluator;
import dev.pawl.protocol.NodeRequest.MachineCounters;
import dev.pawl.protocol.NodeStatus.ProcessUsage;
import dev.pawl.protocol.node.Pool;
import dev.pawl.protocol.time.Clock;
import dev.pawl.sandbox.api.GuestRuntime;
import dev.pawl.storage.blob.BlobStore;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** What a {@link Node} needs of the process around it. No method may block. */
public interface NodeEnvironment extends PeerDirectory {
  Clock getClock();

  /** Returns that of the node's certificate, or an empty string if it has none. */
  default String getCertificateFingerprint() {
    return "";
  }

  GuestRuntime getGuestRuntime();

  /** Returns the executor that validates and compiles modules off the loops. */
  Executor getBackgroundExecutor();

  /** Returns the evaluator of queries whose callbacks run on {@code loop}. */
  QueryEvaluator createQueryEvaluator(Executor loop);

  /**
   * Opens the node's blobs for loop 0. It is called once, before the loops start, and may block.
   */
  BlobStore openBlobStore(Executor loop);

  /** Returns the size of the chunks in which the node reads blobs from its peers. */
  default int getBlobChunkBytes() {
    return NodeBlobs.DEFAULT_CHUNK_BYTES;
  }

  /** Describes a few of the connected clients that the latest cluster version refuses. */
  default List<String> listOldClients() {
    return List.of();
  }

  /** Requires that every client that the cluster's version refuses be closed. Called on loop 0. */
  default void onClusterVersionChanged() {}

  /** Returns the pool of binaries and compiled code. A simulated node has no such bound. */
  default Pool getModulePool() {
    return new Pool("module_bytes", Long.MAX_VALUE);
  }

  /**
   * Creates the settings that all partition loops share. A simulated node has no heap to divide.
   */
  default EngineConfig createEngineConfig(long loopInstanceBytes, LongSupplier moduleBytes) {
    return new EngineConfig(loopInstanceBytes);
  }

  /** Called on loop 0. */
  ProcessUsage getProcessUsage();

  /** Returns no stages, which the node adds. A simulated node has no machine. */
  default MachineCounters getMachineCounters() {
    return new MachineCounters(0, 0, List.of(), List.of());
  }

  /** Requires that every session that fails {@link Node#isValid} be closed. Called on loop 0. */
  void onTokensRevoked();

  /**
   * Takes an unexpected exception that has changed no replicated state, on any loop. Its request
   * fails with {@code INTERNAL}, unless this throws, as it does in a simulation.
   */
  default void onRequestError(RuntimeException error) {
    throw error;
  }

  /** Returns whether the data directory held damaged files, set aside, when the node started. */
  default boolean hasQuarantinedData() {
    return false;
  }

  /** Called once on loop 0, when peers have replaced the data that was in the quarantine. */
  default void onRecovered() {}

  /** Returns whether no damaged files are set aside now. */
  default boolean isQuarantineEmpty() {
    return true;
  }

  /** Called on loop 0 every few seconds, while no replica waits for the quarantined data. */
  default void expireQuarantinedData() {}
}
