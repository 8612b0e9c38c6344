package dev.pawl.client.internal.transport;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the transport reads of {@code ClientOptions}. */
public interface ConnectionOptions {
  List<String> addresses();

  String token();

  @Nullable Path caCertificate();

  Duration timeout();
}
