package dev.pawl.cli.options;

import dev.pawl.client.PawlClient;
import dev.pawl.protocol.PartitionRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** A command on the outputs of one stream, or of all tenants. */
public abstract class OutputScopeCommand extends ClientCommand {
  @Option(names = "--all-tenants", description = "Covers every stream of every tenant.")
  private boolean coversAllTenants;

  /** The arguments, of which the stream is the first unless all tenants are covered. */
  public abstract List<String> getArguments();

  /** Returns how many arguments follow the stream. */
  public int getTrailingArgumentCount() {
    return 0;
  }

  @Override
  public final void validateArguments() {
    if (getArguments().size() != getTrailingArgumentCount() + (coversAllTenants ? 0 : 1)) {
      throw createUsageError(
          "Specify either TENANT/STREAM or --all-tenants"
              + (getTrailingArgumentCount() == 0 ? "" : ", and then NAME"));
    }
    try {
      findStreamName();
    } catch (TypeConversionException e) {
      throw createUsageError(String.valueOf(e.getMessage()));
    }
  }

  /** Returns null if all tenants are covered. */
  public final @Nullable StreamName findStreamName() {
    return coversAllTenants ? null : StreamName.parse(getArguments().getFirst());
  }

  public final int findStreamId(PawlClient client) {
    StreamName name = findStreamName();
    return name == null ? PartitionRequest.ALL_STREAMS : name.find(client).id();
  }
}
