package dev.pawl.sandbox.decode;

import dev.pawl.sandbox.api.InvalidModuleException;

/**
 * A message that runs before a module's image is taken. It is a custom section of the binary, with
 * the key as a WebAssembly name, and then the payload up to the section's end.
 */
@SuppressWarnings("ArrayRecordComponent")
public record WarmUpMessage(String key, byte[] payload) {
  public static final String SECTION_NAME = "pawl.warm_up";

  private static final int MAX_KEY_LENGTH = 1024;

  static WarmUpMessage decode(BinaryReader section) throws InvalidModuleException {
    String key = section.readName();
    section.require(key.length() <= MAX_KEY_LENGTH, "the key of a warm-up message is too long");
    return new WarmUpMessage(key, section.readRemaining());
  }
}
