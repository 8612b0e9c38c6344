package dev.pawl.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.pawl.protocol.CatalogRequest.RemoveNodes;
import dev.pawl.protocol.PartitionRequest.InstanceState;
import dev.pawl.protocol.PartitionRequest.PutInstances;
import dev.pawl.protocol.Principal.Role;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.Bytes;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class RequestDecodingTest {
  private static final Principal TENANT_ADMIN = new Principal(1, Role.ADMIN);

  @Test
  void aRequestIsAuthorizedBeforeItsFieldsAreRead() {
    Request<?> request =
        new RemoveNodes(Collections.nCopies(Limits.MAX_OPERATOR_REQUEST_ELEMENTS + 1, 1));

    assertThat(getErrorCode(request, TENANT_ADMIN)).isEqualTo(ErrorCode.PERMISSION_DENIED);
    assertThat(getErrorCode(request, Principal.OPERATOR)).isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void aPermittedRequestHasALimitOnItsElements() {
    Request<?> largest = createPut(Limits.MAX_REQUEST_ELEMENTS);

    assertThat(Frames.encodeCall(1, 0, decodeRequest(largest, TENANT_ADMIN)))
        .isEqualTo(Frames.encodeCall(1, 0, largest));
    assertThat(getErrorCode(createPut(Limits.MAX_REQUEST_ELEMENTS + 1), TENANT_ADMIN))
        .isEqualTo(ErrorCode.TOO_LARGE);
  }

  private static Request<?> createPut(int elementCount) {
    return new PutInstances(
        1, "m", Collections.nCopies(elementCount, new InstanceState("k", Bytes.EMPTY)), null);
  }

  private static Request<?> decodeRequest(Request<?> request, Principal principal) {
    return Frames.decodeRequest(
            Frames.encodeChange(1, 0, request, new ChangeId(1, 2, 3, 4)), principal)
        .request();
  }

  private static ErrorCode getErrorCode(Request<?> request, Principal principal) {
    return assertThrows(PawlException.class, () -> decodeRequest(request, principal)).getCode();
  }
}
