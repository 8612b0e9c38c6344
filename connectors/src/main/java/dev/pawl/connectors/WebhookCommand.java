package dev.pawl.connectors;

import dev.pawl.client.PawlClient;
import dev.pawl.connectors.webhook.Network;
import dev.pawl.connectors.webhook.WebhookConnector;
import dev.pawl.server.local.ClusterOptions;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** {@code pawl connector run webhook}. */
@Command(
    name = "webhook",
    description = "Posts the outputs of every subscription that has a webhook, at least once.")
final class WebhookCommand extends ConnectorRunner {
  static final class NetworkConverter implements ITypeConverter<Network> {
    @Override
    public Network convert(String text) {
      try {
        return Network.parse(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(e.getMessage());
      }
    }
  }

  @Option(
      names = "--allow-network",
      paramLabel = "CIDR",
      converter = NetworkConverter.class,
      description = "Lets every tenant's webhooks reach a network that is not public. Repeatable.")
  private List<Network> allowedNetworks = new ArrayList<>();

  @Override
  void runConnector(ClusterOptions cluster) {
    try (PawlClient client = cluster.connect()) {
      WebhookConnector.run(client, allowedNetworks, this::isStopping);
    }
  }

  @Override
  String describeUncommittedStop(int timeoutSeconds) {
    return "The connector did not commit its progress within %d s of the signal, so its next run repeats some outputs"
        .formatted(timeoutSeconds);
  }
}
