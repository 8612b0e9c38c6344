package dev.pawl.cli;

import dev.pawl.cli.options.OutputScopeCommand;
import dev.pawl.cli.options.StreamName;
import dev.pawl.cli.terminal.Printer;
import dev.pawl.client.PawlClient;
import dev.pawl.protocol.values.Webhook;
import dev.pawl.server.rendering.Row;
import dev.pawl.server.rendering.Rows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "subscription",
    description = "Manages durable cursors, which retain outputs until they are committed.",
    subcommands = {
      SubscriptionCommand.Create.class,
      SubscriptionCommand.ListAll.class,
      SubscriptionCommand.Delete.class
    })
final class SubscriptionCommand {
  private SubscriptionCommand() {}

  private static Row createRow(String name) {
    return new Row().add("name", name);
  }

  abstract static class OneSubscription extends OutputScopeCommand {
    @Parameters(
        arity = "1..2",
        paramLabel = "[TENANT/STREAM] NAME",
        hideParamSyntax = true,
        description = "The stream, unless --all-tenants is given, and the subscription.")
    private List<String> arguments = new ArrayList<>();

    @Override
    public List<String> getArguments() {
      return arguments;
    }

    @Override
    public int getTrailingArgumentCount() {
      return 1;
    }

    String getName() {
      return arguments.getLast();
    }
  }

  @Command(name = "create", description = "Creates a subscription at the oldest retained output.")
  static final class Create extends OneSubscription {
    @Option(
        names = "--replace-default",
        description = "Deletes the 'default' subscriptions in scope, so that they retain nothing.")
    private boolean replacesDefault;

    @Option(
        names = "--discard-unread",
        description =
            "Deletes those even if no other subscription retains their uncommitted outputs.")
    private boolean discardsUnread;

    @Option(
        names = "--webhook",
        paramLabel = "URL",
        description = "Sets the URL to which its outputs are posted, and shows the signing secret.")
    private @Nullable String webhookUrl;

    @Option(names = "--rotate-secret", description = "Replaces the secret of an existing webhook.")
    private boolean rotatesSecret;

    @Override
    public void run(PawlClient client, Printer printer) {
      if (rotatesSecret && webhookUrl == null) {
        throw createUsageError("--rotate-secret needs --webhook");
      } else if (discardsUnread && !replacesDefault) {
        throw createUsageError("--discard-unread needs --replace-default");
      }
      int streamId = findStreamId(client);
      if (webhookUrl == null) {
        client.getAdmin().createSubscription(streamId, getName(), replacesDefault, discardsUnread);
        printer.printOutcome("Subscription " + getName() + " is ready.", createRow(getName()));
      } else {
        Webhook webhook =
            client
                .getAdmin()
                .setWebhook(
                    streamId,
                    getName(),
                    webhookUrl,
                    replacesDefault,
                    rotatesSecret,
                    discardsUnread);
        printer.printRecord(Rows.describeWebhook(getName(), webhook));
      }
    }
  }

  @Command(name = "list", description = "Lists subscriptions, with their uncommitted outputs.")
  static final class ListAll extends OutputScopeCommand {
    @Parameters(arity = "0..1", paramLabel = StreamName.LABEL, description = "The stream.")
    private List<String> arguments = new ArrayList<>();

    @Override
    public List<String> getArguments() {
      return arguments;
    }

    @Override
    public void run(PawlClient client, Printer printer) {
      client
          .getAdmin()
          .describeSubscriptions(findStreamId(client))
          .forEach(status -> printer.printRow(Rows.describeSubscription(status)));
    }
  }

  @Command(name = "delete", description = "Deletes a subscription, and releases its outputs.")
  static final class Delete extends OneSubscription {
    @Option(
        names = "--discard-unread",
        description = "Deletes it even if no other subscription retains its uncommitted outputs.")
    private boolean discardsUnread;

    @Override
    public void run(PawlClient client, Printer printer) {
      client.getAdmin().deleteSubscription(findStreamId(client), getName(), discardsUnread);
      printer.printOutcome("Deleted subscription " + getName() + ".", createRow(getName()));
    }
  }
}
