package dev.pawl.storage.wal.segments;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.wire.WireReader;
import dev.pawl.protocol.wire.WireWriter;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.FileOwner;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SegmentFramesTest {
  private static final int READ_BYTES = 32 << 10;
  private static final SegmentFormat.Header HEADER =
      new SegmentFormat.Header(SegmentFormat.VERSION, FileOwner.ofDirectory(7), 3, 8 << 20);

  private final List<byte[]> payloads = new ArrayList<>();
  private final ByteBuffer segment = ByteBuffer.allocate(HEADER.capacityBytes());
  private long totalReadBytes;

  @Test
  void eachByteIsReadOnceWhateverTheSizesOfTheFrames() throws IOException {
    writeFrames();

    readFrames(segment.position());

    assertThat(totalReadBytes).isEqualTo(segment.position() - SegmentFormat.FIRST_FRAME_OFFSET);
  }

  @Test
  void truncatedLastFrameIsDamage() {
    writeFrames();

    assertThatThrownBy(() -> readFrames(segment.position() - SegmentFormat.BLOCK_BYTES))
        .isInstanceOf(DamagedDataException.class);
  }

  private void writeFrames() {
    Random random = new Random(1);
    FrameBuffer frame =
        new FrameBuffer(size -> ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN));
    segment.position(SegmentFormat.FIRST_FRAME_OFFSET);
    for (int index = 0; index < 100; index++) {
      byte[] payload = new byte[1 + random.nextInt(random.nextBoolean() ? 100 : 2 * READ_BYTES)];
      random.nextBytes(payload);
      payloads.add(payload);
      int offset = segment.position();
      frame.addRecord(HEADER.getStamp(offset + frame.getSizeBytes()), new WireWriter(), payload);
      segment.put(frame.finish(HEADER.getStamp(offset), offset));
    }
  }

  private void readFrames(int fileBytes) throws IOException {
    SegmentFrames.ByteSource source =
        (offset, length) -> {
          totalReadBytes += length;
          return Arrays.copyOfRange(segment.array(), offset, Math.min(offset + length, fileBytes));
        };
    SegmentFrames frames =
        new SegmentFrames(Path.of("3.wal"), HEADER, segment.position(), READ_BYTES, source);
    for (byte[] expected : payloads) {
      WireReader records = frames.readFrame();
      WireReader body =
          SegmentFormat.readRecord(records, HEADER.getStamp(frames.getOffset(records)));
      assertThat(Arrays.copyOfRange(body.getArray(), body.getPosition(), records.getPosition()))
          .isEqualTo(expected);
    }
    assertThat(frames.hasNextFrame()).isFalse();
  }
}
