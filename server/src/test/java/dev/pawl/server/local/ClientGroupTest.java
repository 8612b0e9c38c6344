package dev.pawl.server.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.server.config.Address;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientGroupTest {
  private record Options(int rate) {}

  private interface Client {
    String run(ClientGroup group) throws IOException;
  }

  @Test
  void peerWithoutTheTokenNeitherJoinsNorEndsTheRun() throws Exception {
    var address = new Address(Ports.LOOPBACK_HOST, Ports.findFreeRange(1));
    var coordinator = new FutureTask<>(() -> ClientGroup.join(address, 0, 2, "token"));
    Thread.startVirtualThread(coordinator);

    assertThatThrownBy(() -> ClientGroup.join(address, 1, 2, "other"))
        .hasMessageContaining("the same token");

    ClientGroup.join(address, 1, 2, "token").close();
    coordinator.get().close();
  }

  @Test
  void everyClientReceivesAllValuesInOrder() throws IOException {
    assertThat(
            runClients(
                List.of(3, 3, 3),
                group -> {
                  group.requireEqualOptions(new Options(1));
                  return group.exchange(10 * group.getClientIndex(), Integer.class).toString();
                }))
        .containsOnly("[0, 10, 20]");
  }

  @Test
  void refusesDifferentOptions() throws IOException {
    assertThat(
            runClients(
                List.of(2, 2),
                group -> {
                  group.requireEqualOptions(new Options(group.getClientIndex()));
                  return "accepted";
                }))
        .allMatch(message -> message.contains("[Options[rate=0], Options[rate=1]]"));
  }

  @Test
  void refusesDifferentClientCounts() throws IOException {
    assertThat(runClients(List.of(2, 3), _ -> "accepted").getFirst()).contains("client 1 of 3");
  }

  @Test
  void oneClientsExitEndsTheOthers() throws IOException {
    List<String> results =
        runClients(
            List.of(3, 3, 3),
            group -> {
              if (group.getClientIndex() != 1) {
                group.awaitClients();
              }
              return "exited";
            });
    assertThat(List.of(results.get(0), results.get(2)))
        .allMatch(message -> message.contains("another client has left the run"));
  }

  /** Runs one client per element of {@code clientCounts}, and returns each result or error. */
  private static List<String> runClients(List<Integer> clientCounts, Client client)
      throws IOException {
    var address = new Address(Ports.LOOPBACK_HOST, Ports.findFreeRange(1));
    return IntStream.range(0, clientCounts.size())
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                clientCounts.size(),
                index -> {
                  try (ClientGroup group =
                      ClientGroup.join(address, index, clientCounts.get(index), "token")) {
                    return client.run(group);
                  } catch (IOException e) {
                    return e.getMessage();
                  }
                }))
        .toList();
  }
}
