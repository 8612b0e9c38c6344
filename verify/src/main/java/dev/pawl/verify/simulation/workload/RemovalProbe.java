package dev.pawl.verify.simulation.workload;

import dev.pawl.protocol.PartitionRequest.GetUsage;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import dev.pawl.protocol.Principal;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.frames.ClientSession;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.cluster.Machine;
import dev.pawl.verify.simulation.cluster.NodeProcess;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Uses objects whose removal was reported as a success, at every partition on every node: at once,
 * and again later. No partition may serve such a request.
 */
final class RemovalProbe {
  private static final long MAX_REPEAT_DELAY_MILLIS = 3_000;

  private final Workload workload;

  RemovalProbe(Workload workload) {
    this.workload = workload;
  }

  /** {@code isStillRemoved} is asked when a reply arrives, because a name can be used again. */
  void probeModule(int streamId, String module, BooleanSupplier isStillRemoved) {
    Request<?> request = new ListInstances(streamId, module, new byte[0]);
    probeEveryNode(process -> send(process, Principal.OPERATOR, request, isStillRemoved));
  }

  /** A node that is cut off may still accept the token, but it can lead no partition. */
  void probeToken(String secret, int streamId) {
    probeEveryNode(
        process -> {
          var _ =
              process
                  .getNode()
                  .authenticate(secret)
                  .thenAccept(
                      token ->
                          send(process, token.principal(), new GetUsage(streamId), () -> true));
        });
  }

  private void probeEveryNode(Consumer<NodeProcess> probe) {
    Runnable probeAll =
        () -> {
          for (Machine machine : workload.cluster.getMachines()) {
            NodeProcess process = machine.findProcess();
            if (process != null) {
              probe.accept(process);
            }
          }
        };
    probeAll.run();
    workload.scheduleWithin(MAX_REPEAT_DELAY_MILLIS, probeAll);
  }

  private void send(
      NodeProcess process,
      Principal principal,
      Request<?> request,
      BooleanSupplier isStillRemoved) {
    ClientSession session =
        new ClientSession() {
          @Override
          public Principal getPrincipal() {
            return principal;
          }

          @Override
          public void send(byte[] frame) {
            Invariant.ANSWERS_ARE_TRUE.require(
                Frames.getType(frame) == Frames.FAILURE || !isStillRemoved.getAsBoolean(),
                "partition %d served %s for %s after the removal had succeeded",
                Frames.getGroupId(frame),
                request,
                principal);
          }

          @Override
          public boolean isOpen() {
            return true;
          }
        };
    for (int partition : workload.topology.getPartitions()) {
      process.getNode().onClientFrame(session, Frames.encodeCall(0, partition, request));
    }
  }
}
