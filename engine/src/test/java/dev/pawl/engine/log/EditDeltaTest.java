package dev.pawl.engine.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.protocol.values.Limits;
import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class EditDeltaTest {
  private final EditFinder finder = new EditFinder();

  @Property(tries = 2_000, seed = "1")
  void editsOfAnyTwoStatesAreRedoneUndoneAndSkipped(@ForAll long seed) {
    Random random = new Random(seed);
    int alphabetSize = 1 << random.nextInt(9);
    int maxSize = random.nextInt(20) == 0 ? Limits.MAX_STATE_BYTES : 1 << random.nextInt(12);
    byte[] older =
        drawBytes(random, random.nextBoolean() ? maxSize : random.nextInt(maxSize), alphabetSize);
    WireWriter changed = new WireWriter();
    for (int offset = 0; offset < older.length; offset += random.nextInt(1 << random.nextInt(8))) {
      int keptLength = random.nextInt(older.length - offset + 1);
      byte[] added = drawBytes(random, random.nextInt(1 << random.nextInt(8)), alphabetSize);
      changed.writeRaw(older, offset, keptLength).writeRaw(added, 0, added.length);
      offset += keptLength;
    }
    byte[] newer =
        Arrays.copyOf(changed.getArray(), Math.min(changed.getSize(), Limits.MAX_STATE_BYTES));

    byte[] delta = findEdits(older, newer, 2 * Limits.MAX_STATE_BYTES);

    assertThat(Delta.redo(new WireReader(delta), older)).isEqualTo(newer);
    assertThat(Delta.undo(new WireReader(delta), newer)).isEqualTo(older);
    WireReader reader = new WireReader(delta);
    assertThat(FullState.isNext(reader)).isFalse();
    Delta.skip(reader);
    assertThat(reader.hasRemaining()).isFalse();
  }

  @Example
  void windowThatSlidesTakesAboutTwoElements() {
    assertThat(findEdits(formatWindow(0), formatWindow(1), 4_000)).hasSizeBetween(40, 120);
  }

  @Example
  void unrelatedStatesHaveNoEdits() {
    Random random = new Random(1);

    assertThat(findEdits(drawBytes(random, 4_000, 256), drawBytes(random, 4_000, 256), 2_000))
        .isEmpty();
  }

  @Example
  void effectsAreEquivalentOnlyWithTheSameResultAndTheSameRest() {
    byte[] older = formatWindow(0);
    byte[] newer = formatWindow(1);
    byte[] edits = findEdits(older, newer, 4_000);
    byte[] other = newer.clone();
    other[1_000]++;
    byte[] xor = encodeXor(older, newer);

    assertThat(new EffectComparison().addCallback(xor, newer, edits)).isTrue();
    assertThat(new EffectComparison().addCallback(encodeXor(older, other), other, edits)).isFalse();
    assertThat(new EffectComparison().addCallback(encodeXor(new byte[5], newer), newer, edits))
        .isFalse();
    assertThat(new EffectComparison().addCallback(Arrays.copyOf(xor, xor.length + 1), newer, edits))
        .isFalse();
  }

  private static byte[] formatWindow(int firstIndex) {
    return IntStream.range(firstIndex, firstIndex + 100)
        .mapToObj(index -> "{\"time\":%d,\"speed\":%d}".formatted(30_000 * index, index * 37 % 120))
        .collect(joining(",", "{\"count\":" + (99 + firstIndex) + ",\"window\":[", "]}"))
        .getBytes(UTF_8);
  }

  private static byte[] drawBytes(Random random, int size, int alphabetSize) {
    byte[] bytes = new byte[size];
    for (int index = 0; index < size; index++) {
      bytes[index] = (byte) random.nextInt(alphabetSize);
    }
    return bytes;
  }

  /** Returns no bytes if the edits would exceed {@code maxBytes}. */
  private byte[] findEdits(byte[] older, byte[] newer, int maxBytes) {
    byte[] instance = new byte[3 + older.length + 3];
    System.arraycopy(older, 0, instance, 3, older.length);
    WireWriter edits = new WireWriter();
    Slice oldState = new Slice().wrap(instance, 3, older.length);
    finder.tryConvert(new WireReader(encodeXor(older, newer)), oldState, maxBytes, edits);
    return edits.toByteArray();
  }

  private static byte[] encodeXor(byte[] older, byte[] newer) {
    byte[] xor = Arrays.copyOf(older, Math.max(1, Math.max(older.length, newer.length)));
    Delta.xorBytes(xor, 0, newer, 0, xor, 0, newer.length);
    WireWriter delta = new WireWriter();
    Delta.writeSizes(delta, older.length, newer.length);
    delta.writeVarint(xor.length).writeVarint(0).writeRaw(xor, 0, xor.length);
    return delta.writeByte(0).toByteArray();
  }
}
