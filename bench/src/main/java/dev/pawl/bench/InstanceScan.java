package dev.pawl.bench;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.Bytes;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.InstancePage;
import dev.pawl.protocol.PartitionRequest.ListInstances;
import java.util.List;
import java.util.stream.IntStream;

/** Lists all instances of a client's tenants, from all partitions at once, for the checker. */
final class InstanceScan {
  private static final int CONCURRENCY = 128;

  private record Range(int tenant, int partition) {}

  private InstanceScan() {}

  static void run(PawlClient client, Tenants tenants, List<String> moduleNames, Checker checker) {
    int partitionCount = client.getRouting().partitioner().partitionCount();
    List<Range> ranges =
        tenants.getOwnedTenants().stream()
            .flatMap(
                tenant ->
                    IntStream.rangeClosed(1, partitionCount)
                        .mapToObj(partition -> new Range(tenant, partition)))
            .toList();
    for (String module : moduleNames) {
      int moduleIndex = moduleNames.indexOf(module);
      Concurrently.forEach(
          ranges,
          CONCURRENCY,
          range -> {
            byte[] pageToken = Bytes.EMPTY;
            do {
              var request = new ListInstances(tenants.getStreamId(range.tenant), module, pageToken);
              InstancePage page = PawlClient.await(client.call(range.partition, request));
              for (Instance instance : page.instances()) {
                checker.checkInstance(range.tenant, moduleIndex, instance.key(), instance.state());
              }
              pageToken = page.nextPageToken();
            } while (pageToken.length > 0);
          });
    }
  }
}
