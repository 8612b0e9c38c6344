package dev.pawl.engine.guest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.engine.log.Delta;
import dev.pawl.engine.log.DeltaRuns;
import dev.pawl.engine.log.Slice;
import dev.pawl.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class StagedBytesTest {
  private static final int CAPACITY = 8 << 10;

  /** Replay compares a delta with one that an earlier release made from single XORs. */
  @Property(tries = 200, seed = "1")
  void largeWritesGiveTheDeltaOfOneWritePerByte(@ForAll long seed) {
    Random random = new Random(seed);
    Slice base = new Slice();
    StagedBytes staged = new StagedBytes(base, CAPACITY);
    byte[] state = new byte[0];
    for (int callback = 0; callback < 8; callback++) {
      byte[] before = state.clone();
      base.wrap(before, 0, before.length);
      staged.reset();
      StagedBytes expected = new StagedBytes(base, CAPACITY);
      expected.reset();
      for (int count = random.nextInt(5); count > 0; count--) {
        if (state.length == 0 || random.nextInt(4) == 0) {
          state = Arrays.copyOf(state, 1 + random.nextInt(CAPACITY));
          staged.resize(state.length);
          expected.resize(state.length);
        }
        int offset = random.nextBoolean() ? 0 : random.nextInt(state.length);
        int length = random.nextInt(state.length - offset + 1);
        // A later write may also restore what an earlier one has changed.
        byte[] source = Arrays.copyOf(random.nextBoolean() ? before : state, state.length);
        for (int changeCount = random.nextInt(1 << random.nextInt(14));
            changeCount > 0;
            changeCount--) {
          source[random.nextInt(source.length)] = (byte) random.nextInt();
        }
        staged.write(offset, source, offset, length);
        for (int index = offset; index < offset + length; index++) {
          expected.write(index, source, index, 1);
        }
        System.arraycopy(source, offset, state, offset, length);
      }

      byte[] read = new byte[state.length];
      staged.read(0, read, 0, read.length);
      assertThat(read).isEqualTo(state);
      WireWriter delta = writeDelta(staged);
      assertThat(delta.toByteArray()).isEqualTo(writeDelta(expected).toByteArray());
      assertThat(Delta.redo(delta.toReader(), before)).isEqualTo(state);
    }
  }

  private static WireWriter writeDelta(StagedBytes staged) {
    WireWriter delta = new WireWriter();
    staged.writeDelta(delta, new DeltaRuns());
    return delta;
  }
}
