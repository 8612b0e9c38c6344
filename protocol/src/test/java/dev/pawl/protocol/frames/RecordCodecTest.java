package dev.pawl.protocol.frames;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pawl.protocol.CatalogRequest;
import dev.pawl.protocol.NodeRequest;
import dev.pawl.protocol.PartitionRequest.Change;
import dev.pawl.protocol.PartitionRequest.ChangeInstance;
import dev.pawl.protocol.Partitioner;
import dev.pawl.protocol.Principal.Role;
import dev.pawl.protocol.Quotas;
import dev.pawl.protocol.Request;
import dev.pawl.protocol.Routing;
import dev.pawl.protocol.wire.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  private static final List<Request<?>> REQUESTS =
      List.of(
          new NodeRequest.Hello(1, "tökén", null),
          new CatalogRequest.CreateToken(null, Role.READ, "secret"),
          new CatalogRequest.SetQuotas("tenant", Quotas.DEFAULT.toLimits()),
          new CatalogRequest.DeployModule("t", "s", "m", new byte[] {0, -1}, true),
          new ChangeInstance(-1, "m", "", Change.EVICT, 7L));

  @Test
  void requestsSurviveRoundTrip() {
    for (Request<?> request : REQUESTS) {
      assertThat((Object) Frames.decodeCall(Frames.encodeCall(1, 2, request)))
          .usingRecursiveComparison()
          .isEqualTo(request);
    }
  }

  @Test
  void replyTypeFollowsFromRequest() {
    Routing routing =
        new Routing(
            1, new Partitioner(2, 3, 1), List.of(), List.of(List.of(1, 2), List.of()), 4, 5);
    assertThat(Frames.decodeReply(Frames.encodeReply(1, 2, routing), new NodeRequest.GetRouting()))
        .isEqualTo(routing);
  }

  @Property(tries = 5_000, seed = "1")
  void damagedFrameIsDecodedOrRefusedAsMalformed(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] frame = Frames.encodeCall(1, 2, REQUESTS.get(random.nextInt(REQUESTS.size())));
    byte[] damaged =
        Arrays.copyOf(frame, random.nextInt(Frames.HEADER_BYTES + 1, frame.length + 8));
    damaged[random.nextInt(Frames.HEADER_BYTES, damaged.length)] = (byte) random.nextInt();
    assertThat(catchThrowable(() -> Frames.decodeCall(damaged)))
        .satisfiesAnyOf(
            error -> assertThat(error).isNull(),
            error -> assertThat(error).isInstanceOf(MalformedDataException.class));
  }
}
