package dev.pawl.protocol.values;

import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.PartitionRequest;

/**
 * What a node may use only once every node understands it. The catalog holds a <em>cluster
 * version</em>, which the controller raises to the highest that all nodes support, and never
 * lowers. Only the operator raises it past {@link #LAST_AUTOMATIC_VERSION}.
 *
 * <p>A release that adds a kind of message, entry or row, or a field that an older node must not
 * ignore, adds a constant here with the next version, and checks {@code Catalog.isEnabled}.
 */
public enum ClusterFeature {
  /** Memberships list demoted replicas. */
  DEMOTION(2),
  /** A module's newest version may apply to only some keys. */
  ROLLOUTS(2),
  /** Nodes send their disks' marks to witnesses. */
  DISK_MARKS(2),
  /** The catalog and the partitions take restored streams. */
  RESTORE(2),
  /** Module versions may have the execution level of this name. */
  SECOND_SCRIPT_ENGINE(3),
  /** A restore applies its settings at its end, until which its outputs need no subscription. */
  ATOMIC_RESTORE(3),

  /** A node that has not recovered every replica sends marks for the groups that it has. */
  SCOPED_DISK_MARKS(3),

  /** A checkpoint may keep an instance that was empty before its callback too. */
  EMPTY_INSTANCES(3),

  /** A new replica copies the history that precedes its snapshot. */
  HISTORY_COPIES(3),
  /** Followers report their free space, by which leaders pace their intake. */
  FREE_SPACE_REPORTS(3),
  /** A partition stores the layout of each version that its instances are on. */
  VERSION_LAYOUTS(3),
  /** The catalog keeps the ids of revoked tokens. */
  REMEMBERED_REVOCATIONS(3),
  /** Partitions take {@link PartitionRequest.RecordCompletion}. */
  RECORDED_COMPLETIONS(3),
  /** The group that applies a request checks the ids, layout or version that the request names. */
  TARGET_CHECKS(3),

  /** The catalog records erased keys for restores, and a token may be suspended. */
  RESTORE_LEDGER(4),

  /** A restored output keeps its id. */
  RESTORED_OUTPUT_IDS(4),

  /** A sequence has an epoch, a key's row has hashes of payloads, and a named source has gaps. */
  SEQUENCE_EPOCHS(4),

  /** A put may be conditional on an instance's etag. */
  INSTANCE_ETAGS(4),

  /** A partition logs the outages of its streams, and the end of each hold of timers. */
  LOGGED_OUTAGES(4),

  /** A module version has the layout that its binary declares. */
  DECLARED_LAYOUTS(4),

  /** The catalog stores where each connector starts in a stream or a subscription. */
  CONNECTOR_BINDINGS(4),

  /** The former replicas of a move stay as learners until its voters have copied their history. */
  RETAINED_REPLICAS(4),

  /** After an accepted loss, a partition may continue from a store whose log was damaged. */
  SALVAGED_STORES(4),

  /** A follower tells its leaders that its memory is low. */
  MEMORY_REPORTS(4),

  /** An accepted loss starts a new incarnation of the cluster. */
  INCARNATIONS(4),

  /** A restart may prove from a marker in shared memory that its disk is current. */
  PROVEN_RESTARTS(4),

  /** A node keeps extracts of light tenants' history, which earlier releases never delete. */
  HISTORY_EXTRACTS(4),

  /** A node that cannot reach the catalog's leader reports to it through other nodes. */
  RELAYED_REPORTS(4),

  /** The catalog may cast the vote of a partition's silent voter. */
  TAKEOVERS(4),

  /** An entry may have compressed inputs, and deltas of states in which bytes have moved. */
  COMPACT_ENTRIES(4),

  /** The log has the state that a put, reset, delete or rebuild replaces. */
  REPLACED_STATES(4),

  /** A trap, and its dead letter, have the last lines that the callback logged. */
  TRAP_LOG_LINES(4),

  /** Module versions may have the execution level of this name. */
  THIRD_SCRIPT_ENGINE(4),
  /** Binaries and configurations are files outside the catalog, on the nodes that need them. */
  BLOBS(5),

  /** A stream may have slices in only some partitions, and a cluster may gain partitions. */
  SLICES(5),

  /** A subscription may have a webhook. */
  WEBHOOKS(5),

  /** The catalog has an audit log, and a token may have a name and a stream. */
  AUDIT_LOG(5),

  /** The catalog has the time of the last backup. */
  BACKUP_AGE(5),

  /** Module versions may have the execution level of this name. */
  FOURTH_SCRIPT_ENGINE(6),

  /** An ephemeral source outlasts an unknown outcome, and a source group has gaps. */
  SOURCE_FENCES(6),

  /** A module version may be marked as aborted. */
  ABORTED_VERSIONS(6),

  /** A restore creates its tenants in parts, and leaves marks of its pipelines. */
  COMPLETE_RESTORES(6),

  /** A partition remembers where it decided each change, and the ledger has an erasure's stream. */
  ERASURE_POSITIONS(6),

  /** A rebuild applies inputs that had trapped, which a later one by release 0.3.0 would drop. */
  REBUILT_DEAD_LETTERS(6),

  /** An entry records the hold of timers during which its callbacks ran. */
  RECORDED_HOLDS(6),

  /** A new claim of an idempotency key releases the result of that key's earlier use. */
  RELEASED_NONCES(6),

  /** The catalog's result of a change names the tenant whose data it quotes. */
  ERASABLE_RESULTS(6),

  /** Partitions note removals, and the removals and erasures that a loss undoes are repeated. */
  LASTING_REMOVALS(6),

  /** A follower tells its leader how far it lags in applying. */
  APPLY_LAG_REPORTS(6),

  /** Forwarded messages pass through a third node while their leaders' link gets no answer. */
  RELAYED_FORWARDS(6);

  /** That of a cluster that release 0.1.0 has created. */
  public static final int FIRST_VERSION = 1;

  /**
   * A higher version refuses clients before release 0.3.0, so only the operator takes a cluster
   * past this one. Later versions refuse no further client, and rise without the operator again.
   */
  public static final int LAST_AUTOMATIC_VERSION = 4;

  /** The highest that a node supports. */
  public static final int LATEST_VERSION = 6;

  private final int version;

  ClusterFeature(int version) {
    this.version = version;
  }

  /** See {@link NodeRequest.Hello#maxClusterVersion}. */
  public static boolean acceptsClient(int clusterVersion, int clientMaxVersion) {
    return clusterVersion <= LAST_AUTOMATIC_VERSION || clientMaxVersion > LAST_AUTOMATIC_VERSION;
  }

  public int getVersion() {
    return version;
  }
}
