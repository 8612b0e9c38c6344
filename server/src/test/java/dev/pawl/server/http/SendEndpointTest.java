package dev.pawl.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.SendResult;
import dev.pawl.client.SendStatus;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.Failure;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendEndpointTest {
  @ParameterizedTest
  @CsvSource({"false, 424", "true, 504"})
  void anUnknownOutcomeInvitesARetryOnlyUnderAnIdempotencyKey(boolean isIdempotent, int status) {
    List<SendResult> results =
        List.of(
            new SendResult(SendStatus.REJECTED, Failure.of(ErrorCode.UNAVAILABLE, "no leader")),
            new SendResult(SendStatus.UNKNOWN, Failure.of(ErrorCode.OUTCOME_UNKNOWN, "no answer")));

    FullHttpResponse response = SendEndpoint.createResponse(results, isIdempotent);

    assertThat(response.status().code()).isEqualTo(status);
    assertThat(response.content().toString(UTF_8))
        .contains(
            "\"code\":\"OUTCOME_UNKNOWN\"",
            "\"rejected_indexes\":[0],\"rejected_codes\":[\"UNAVAILABLE\"],\"unknown_indexes\":[1]");
  }
}
