package dev.pawl.engine.query;

import dev.pawl.engine.execution.Callbacks;
import dev.pawl.engine.feature.Feature;
import dev.pawl.engine.feature.LeaderScope;
import dev.pawl.engine.instances.InstanceRequests;
import dev.pawl.engine.instances.InstanceScan;
import dev.pawl.engine.runtime.LoopServices;
import dev.pawl.engine.runtime.WaitingWork;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.QueryInstances;
import dev.pawl.protocol.PawlException;

/** Answers {@link QueryInstances}. */
public final class QueryFeature implements Feature {
  @Override
  public void startTerm(LeaderScope term) {
    LoopServices loop = term.loop();
    term.requests()
        .addForStream(
            QueryInstances.class,
            QueryInstances::streamId,
            (call, stream, request) -> {
              String problem = request.query().findProblem();
              if (problem != null) {
                throw new PawlException(ErrorCode.INVALID_ARGUMENT, problem);
              }
              QueryScan scan =
                  new QueryScan(
                      call,
                      request,
                      new InstanceScan(
                          term.replica(), term.state(), term.waiting(), request.pageToken()),
                      loop.queryEvaluator().openSession(stream.tenant().getId(), request.query()),
                      new QueryResults(
                          term.services().get(InstanceRequests.class), request.isCountOnly()),
                      term.services().get(Callbacks.class),
                      loop.scheduler(),
                      term.waiting(),
                      loop.memory());
              term.requestQueue().submit(WaitingWork.Kind.QUERIES, call, stream, scan::runStep);
            });
  }
}
