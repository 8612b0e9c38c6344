package dev.pawl.client;

import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.PawlException;
import dev.pawl.protocol.wire.WireWriter;

/**
 * Adds warm-up messages to a module's binary. They run before its image is taken, with their
 * effects discarded, so that callbacks find the language runtime's caches filled.
 */
public final class WarmUp {
  private static final int CUSTOM_SECTION_ID = 0;
  private static final String SECTION_NAME = "pawl.warm_up";

  private WarmUp() {}

  /** Returns {@code wasm} with one more warm-up message. A module may have 100. */
  public static byte[] appendMessage(byte[] wasm, String key, byte[] payload) {
    if (wasm.length == 0 || wasm[0] != 0) {
      throw new PawlException(
          ErrorCode.INVALID_ARGUMENT, "only a WebAssembly binary takes warm-up messages");
    }
    WireWriter section =
        new WireWriter()
            .writeString(SECTION_NAME)
            .writeString(key)
            .writeRaw(payload, 0, payload.length);
    return new WireWriter()
        .writeRaw(wasm, 0, wasm.length)
        .writeByte(CUSTOM_SECTION_ID)
        .writeSized(section.toByteArray())
        .toByteArray();
  }
}
