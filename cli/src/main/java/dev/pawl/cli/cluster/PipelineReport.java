package dev.pawl.cli.cluster;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PartitionRequest.ListPipelines;
import dev.pawl.protocol.PartitionRequest.Pipelines;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.StreamDefinition;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Names the pipelines whose streams an accepted loss may have left inconsistent. */
final class PipelineReport {
  private PipelineReport() {}

  static void printPipelines(PawlClient client, PrintWriter out) {
    List<Pipelines> replies = awaitReplies(client.callPartitions(new ListPipelines()));
    Map<Integer, String> pathsById =
        client.getAdmin().listStreams(null).stream()
            .collect(Collectors.toMap(StreamDefinition::id, it -> it.tenant() + "/" + it.name()));
    List<String> lines =
        replies.stream()
            .flatMap(reply -> reply.pipelines().stream())
            .filter(it -> pathsById.containsKey(it.sendingStreamId()))
            .filter(it -> pathsById.containsKey(it.destinationStreamId()))
            .map(
                it ->
                    "  %s -> %s"
                        .formatted(
                            pathsById.get(it.sendingStreamId()),
                            pathsById.get(it.destinationStreamId())))
            .distinct()
            .sorted()
            .toList();
    out.printf(
        "%nPipelines in which an accepted loss can drop or repeat forwarded messages: %d%n",
        lines.size());
    lines.forEach(out::println);
    out.println("A pipeline is not listed if all messages that its destination applied were lost.");
  }

  /** A leader on an earlier release cannot decode the request. */
  static List<Pipelines> awaitReplies(CompletableFuture<List<Pipelines>> replies) {
    try {
      return PawlClient.await(replies);
    } catch (PawlException e) {
      if (e.getCode() != ErrorCode.INVALID_ARGUMENT
          || !String.valueOf(e.getMessage()).contains("unknown kind of Request")) {
        throw e;
      }
      throw new PawlException(
          e.getCode(), "--pipelines needs release 0.2.0 on every node; finish the upgrade first");
    }
  }
}
