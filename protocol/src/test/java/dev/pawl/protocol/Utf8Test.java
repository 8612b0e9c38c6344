package dev.pawl.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.protocol.PartitionRequest.GetInstance;
import dev.pawl.protocol.frames.Frames;
import dev.pawl.protocol.wire.MalformedDataException;
import org.junit.jupiter.api.Test;

class Utf8Test {
  @Test
  void requestWithAnUnpairedSurrogateIsNotEncoded() {
    assertThatThrownBy(() -> Frames.encodeCall(1, 2, new GetInstance(1, "m", "a\ud800")))
        .isInstanceOf(PawlException.class)
        .hasMessage("key has the unpaired surrogate U+D800 at index 1");
  }

  @Test
  void requestWithInvalidUtf8IsNotDecoded() {
    GetInstance request = new GetInstance(1, "m", "\ud83d\ude8c\ufffd");
    byte[] frame = Frames.encodeCall(1, 2, request);
    assertThat((Object) Frames.decodeCall(frame)).isEqualTo(request);

    frame[frame.length - 3] = (byte) 0xff;
    assertThatThrownBy(() -> Frames.decodeCall(frame))
        .isInstanceOf(MalformedDataException.class)
        .hasMessage("invalid UTF-8 at byte 4");
  }
}
