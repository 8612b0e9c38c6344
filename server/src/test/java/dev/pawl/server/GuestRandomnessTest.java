package dev.pawl.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.client.PawlClient;
import dev.pawl.engine.log.SplitMix;
import dev.pawl.sandbox.WatCompiler;
import dev.pawl.server.local.LocalCluster;
import dev.pawl.server.local.LocalClusterSpec;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
@Tag("slow")
class GuestRandomnessTest {
  private static final String RANDOM_STATE_WAT =
      """
      (module
        (import "pawl" "random_u64" (func $random_u64 (result i64)))
        (import "pawl" "state_resize" (func $state_resize (param i32)))
        (import "pawl" "state_write" (func $state_write (param i32 i32 i32)))
        (memory (export "memory") 1)
        (func (export "on_message")
          (i64.store (i32.const 0) (call $random_u64))
          (i64.store (i32.const 8) (call $random_u64))
          (call $state_resize (i32.const 16))
          (call $state_write (i32.const 0) (i32.const 0) (i32.const 16))))
      """;

  @Test
  void seedsOfTwoTenantsAreNotFromOneInvertibleSequence() throws Exception {
    List<Long> positions =
        drawValuesOfTwoTenants().stream()
            .map(values -> computeSeedPosition(values.get(0)))
            .toList();

    assertThat(positions).hasSize(2);
    assertThat(Math.abs(positions.get(1) - positions.get(0))).isGreaterThan(1_000_000);
  }

  @Test
  void firstValueOfACallbackDoesNotRevealItsSecond() throws Exception {
    LongBuffer values = drawValuesOfTwoTenants().getFirst();

    assertThat(values.get(1))
        .as("second value")
        .isNotEqualTo(SplitMix.mix(invertMix(values.get(0)) + SplitMix.INCREMENT));
  }

  /** Returns the two random values of one callback of each tenant. */
  private static List<LongBuffer> drawValuesOfTwoTenants() throws Exception {
    List<LongBuffer> values = new ArrayList<>();
    try (LocalCluster cluster =
            LocalCluster.startTemporary(
                LocalClusterSpec.ofNodes(1).withSmallFootprint().withPartitionCount(1));
        PawlClient client = cluster.connect()) {
      for (String name : List.of("acme", "beta")) {
        TenantFixture tenant = new TenantFixture(client, name);
        tenant.admin.deployModule(
            name, TenantFixture.STREAM, "random", WatCompiler.compile(RANDOM_STATE_WAT), false);
        tenant.sendMessage(TenantFixture.KEY, 0);
        tenant.admin.forEachInstance(
            name,
            TenantFixture.STREAM,
            "random",
            instance ->
                values.add(
                    ByteBuffer.wrap(instance.state())
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .asLongBuffer()));
      }
    }
    return values;
  }

  /** Returns the position of a callback's seed in the SplitMix64 sequence, from its first value. */
  private static long computeSeedPosition(long value) {
    return invertMix(invertMix(value) - SplitMix.INCREMENT) * invertFactor(SplitMix.INCREMENT);
  }

  private static long invertMix(long mixed) {
    long value = invertShift(mixed, 31) * invertFactor(0x94d049bb133111ebL);
    return invertShift(invertShift(value, 27) * invertFactor(0xbf58476d1ce4e5b9L), 30);
  }

  private static long invertShift(long value, int bitCount) {
    return value ^ (value >>> bitCount) ^ (value >>> (2 * bitCount));
  }

  private static long invertFactor(long factor) {
    return BigInteger.valueOf(factor).modInverse(BigInteger.TWO.pow(Long.SIZE)).longValue();
  }
}
