package dev.pawl.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.CatalogRequest.ListTenants;
import dev.pawl.protocol.CatalogRequest.RemoveStream;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.values.ChangeId;
import dev.pawl.protocol.wire.MalformedDataException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class OperationTest {
  private static final ChangeId CHANGE_ID = new ChangeId(-1, 2, 3, 4);

  @Test
  void everyRequestDeclaresItsOperation() {
    assertThat(
            Arrays.stream(Request.class.getPermittedSubclasses())
                .flatMap(family -> Arrays.stream(family.getPermittedSubclasses())))
        .isNotEmpty()
        .allSatisfy(type -> assertThat(type).hasAnnotation(Operation.class));
  }

  @Test
  void changeFrameCarriesItsId() {
    RemoveStream request = new RemoveStream("acme", "gps");
    assertThat(
            Frames.decodeRequest(Frames.encodeChange(1, 0, request, CHANGE_ID), Principal.OPERATOR))
        .isEqualTo(new Frames.Call(request, CHANGE_ID));
  }

  @Test
  void frameOfTheWrongTypeIsRefused() {
    assertThatThrownBy(
            () ->
                Frames.decodeRequest(
                    Frames.encodeCall(1, 0, new RemoveStream("acme", "gps")), Principal.OPERATOR))
        .isInstanceOf(MalformedDataException.class);
    assertThatThrownBy(
            () ->
                Frames.decodeRequest(
                    Frames.encodeChange(1, 0, new ListTenants(), CHANGE_ID), Principal.OPERATOR))
        .isInstanceOf(MalformedDataException.class);
  }
}
