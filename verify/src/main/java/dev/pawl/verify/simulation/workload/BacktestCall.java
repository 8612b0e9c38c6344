package dev.pawl.verify.simulation.workload;

import dev.pawl.protocol.CatalogRequest.DescribeStream;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest;
import dev.pawl.protocol.PartitionRequest.BacktestFinding;
import dev.pawl.protocol.PartitionRequest.BacktestModule;
import dev.pawl.protocol.PartitionRequest.CandidateCode;
import dev.pawl.protocol.PartitionRequest.SkippedInstance;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.wire.Bytes;
import dev.pawl.verify.simulation.cluster.Invariant;
import dev.pawl.verify.simulation.driver.Client;
import dev.pawl.verify.simulation.model.History.Deployment;
import dev.pawl.verify.simulation.model.InstanceId;
import dev.pawl.verify.simulation.model.Topology.StreamLayout;
import java.util.ArrayList;
import java.util.List;

/** Backtests a module's last deployment in one partition, from a time after that took effect. */
final class BacktestCall {
  private final Workload workload;
  private final Client client;
  private final InstanceId id;
  private final StreamLayout stream;
  private final Deployment deployment;
  private final CandidateCode code;
  private final List<BacktestFinding> findings = new ArrayList<>();

  /** It tests the module and the partition of {@code id}. */
  BacktestCall(Workload workload, Client client, InstanceId id) {
    this.workload = workload;
    this.client = client;
    this.id = id;
    stream = workload.topology.getStream(id.streamId());
    deployment = workload.history.getDeployments(stream.name(), id.module()).getLast();
    code = new CandidateCode(deployment.version().getWasm(), deployment.version().getConfig());
  }

  void start() {
    // The maximum covers only the jumps of all clocks that have been corrected.
    long deployedMillis =
        workload.environment.getMaxRecordedMillis(deployment.interval().endNanos())
            + Math.max(0, workload.environment.getCommonClockErrorMillis());
    requestPages(
        new BacktestModule(
            id.streamId(),
            id.module(),
            PartitionRequest.UNCHECKED,
            deployedMillis + 1,
            workload.environment.getRandom().nextLong(),
            null,
            Bytes.EMPTY));
  }

  private void requestPages(BacktestModule request) {
    client.callWithRetries(
        workload.topology.getPartition(id),
        request,
        page -> {
          findings.addAll(page.findings());
          if (page.nextPageToken().length > 0) {
            requestPages(request.createNext(page, code));
          } else {
            checkFindings();
          }
        },
        failure -> {
          if (failure.code() != ErrorCode.GENERATION_MISMATCH) { // A deploy has reset the module.
            InstanceReader.isFinalReplayFailure(workload.cluster, request, failure);
          }
        });
  }

  /** An instance that is left behind is skipped. Any other differs only after a later deploy. */
  private void checkFindings() {
    for (BacktestFinding finding : List.copyOf(findings)) {
      if (finding instanceof SkippedInstance skipped) {
        findings.removeIf(other -> other.key().equals(skipped.key()));
      }
    }
    if (!findings.isEmpty()) {
      client.callUntilSuccess(
          Routing.CATALOG_GROUP,
          new DescribeStream(stream.tenant(), stream.name()),
          definition ->
              Invariant.BACKTEST_MATCHES.require(
                  definition.modules().stream()
                      .anyMatch(
                          it ->
                              it.name().equals(id.module())
                                  && it.getCurrentVersion().number() != deployment.number()),
                  "a backtest of the deployed %s finds %s",
                  deployment,
                  findings));
    }
  }
}
