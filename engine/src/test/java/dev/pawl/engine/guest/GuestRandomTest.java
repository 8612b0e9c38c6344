package dev.pawl.engine.guest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.log.Invocation;
import dev.pawl.engine.log.SplitMix;
import dev.pawl.protocol.wire.WireWriter;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GuestRandomTest {
  private final GuestRandom random = new GuestRandom();

  private String drawHex(Invocation invocation, boolean isSecure, int valueCount) {
    random.startCallback(isSecure);
    WireWriter values = new WireWriter();
    for (int index = 0; index < valueCount; index++) {
      values.writeLong(random.drawValue(invocation));
    }
    return HexFormat.of().formatHex(values.toByteArray());
  }

  /** The blocks are test vectors 1 and 2 of RFC 8439, appendix A.1. */
  @Test
  void secureValuesAreTheKeyStreamOfChaCha20() {
    Invocation invocation = new Invocation().setRecordedValues(1, 0, new byte[32]);

    String values = drawHex(invocation, true, 9);

    assertThat(values).startsWith("76b8e0ada0f13d90405d6ae55386bd28").endsWith("9f07e7be5551387a");
    assertThat(drawHex(invocation, true, 9)).isEqualTo(values);
  }

  @Test
  void earlierLevelsKeepSplitMix() {
    random.startCallback(false);

    assertThat(random.drawValue(new Invocation().setRecordedValues(1, 0, SplitMix.encodeSeed(7))))
        .isEqualTo(new SplittableRandom(7).nextLong());
  }

  @ParameterizedTest
  @CsvSource({"true, 32", "false, 8"})
  void eachNewCallbackDrawsASeedThatRepeatsItsValues(boolean isSecure, int seedBytes) {
    Invocation invocation = new Invocation().setNewValues(1, 0, new SplittableRandom(1));
    String firstValues = drawHex(invocation, isSecure, 20);
    byte[] seed = random.getUsedSeed();

    assertThat(seed).hasSize(seedBytes);
    assertThat(drawHex(invocation, isSecure, 20)).isNotEqualTo(firstValues);
    assertThat(drawHex(invocation.setRecordedValues(1, 0, seed), isSecure, 20))
        .isEqualTo(firstValues);
    assertThat(drawHex(invocation, !isSecure, 20))
        .as("in a rebuild at another level")
        .isEqualTo(firstValues);
    drawHex(invocation, isSecure, 0);
    assertThat(random.getUsedSeed()).isEmpty();
  }
}
