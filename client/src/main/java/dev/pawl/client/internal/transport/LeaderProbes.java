package dev.pawl.client.internal.transport;

import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import dev.pawl.protocol.PartitionRequest.CheckStream;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.frames.RecordCodec;
import dev.pawl.protocol.wire.WireWriter;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Asks replicas whether they lead a group, with at most one request each. For the I/O thread only.
 */
final class LeaderProbes {
  private record Target(Connection connection, int groupId) {}

  private final Set<Target> unansweredTargets = new HashSet<>();

  /**
   * Sends a request that any token may make, and that only a confirmed leader refuses for good.
   *
   * @param onOtherReplica gets the answer of a node that does not lead the group
   */
  void probeReplica(
      Connection connection, int groupId, Runnable onLeader, Consumer<Failure> onOtherReplica) {
    Target target = new Target(connection, groupId);
    if (unansweredTargets.contains(target)) {
      return;
    }
    Connection.Handler handler =
        new Connection.Handler() {
          @Override
          public boolean onFrame(byte[] frame) {
            unansweredTargets.remove(target);
            Failure failure =
                Frames.getType(frame) == Frames.FAILURE ? Frames.decodeFailure(frame) : null;
            if (failure == null
                || failure.code() == ErrorCode.NOT_FOUND
                || failure.code() == ErrorCode.INVALID_ARGUMENT) {
              onLeader.run();
            } else {
              onOtherReplica.accept(failure);
            }
            return true;
          }

          @Override
          public void onClose(Failure cause) {
            unansweredTargets.remove(target);
          }

          @Override
          public long getOverdueMillis() {
            return Connection.NEVER_OVERDUE;
          }
        };
    WireWriter body = new WireWriter();
    RecordCodec.write(
        body,
        Request.class,
        groupId == Routing.CATALOG_GROUP ? new DescribeStream("", "") : new CheckStream(0));
    if (connection.enqueue(Frames.CALL, groupId, Set.of(), body, handler)) {
      unansweredTargets.add(target);
      connection.flush();
    }
  }
}
