package dev.pawl.audit.history;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The builds of {@code trace.wat}, whose state lists the callbacks that it ran. Thread-safe. */
public final class TraceGuest {
  /** Stands for {@code on_upgrade} where an entry has a message's id. */
  public static final int UPGRADE_ID = 0;

  private static final Map<Integer, byte[]> BINARIES_BY_BUILD = new ConcurrentHashMap<>();
  private static final Map<String, Integer> BUILDS_BY_SHA256 = new ConcurrentHashMap<>();

  public record Entry(int build, int messageId) {
    @Override
    public String toString() {
      return build + ":" + (messageId == UPGRADE_ID ? "upgrade" : messageId);
    }
  }

  private TraceGuest() {}

  /** Returns the {@code state_version} of a build that converts. Any other declares none. */
  static int getDeclaredLayout(int build) {
    return build + 1;
  }

  /** Such a build converts every earlier layout. */
  static boolean exportsUpgrade(int build) {
    return build % 2 == 1;
  }

  public static byte[] getBinary(int build) {
    return BINARIES_BY_BUILD.computeIfAbsent(build, TraceGuest::compileBuild);
  }

  /** Returns the build with that hash, or -1 if there is none. */
  public static int findBuild(String sha256) {
    return BUILDS_BY_SHA256.getOrDefault(sha256, -1);
  }

  public static byte[] encodeMessage(int messageId) {
    return ByteBuffer.allocate(Integer.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(messageId)
        .array();
  }

  public static List<Entry> decodeTrace(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    List<Entry> trace = new ArrayList<>();
    while (buffer.hasRemaining()) {
      trace.add(new Entry(buffer.getInt(), buffer.getInt()));
    }
    return trace;
  }

  private static byte[] compileBuild(int build) {
    String declarations =
        """
        (func (export "state_version") (result i32) (i32.const %d))
        (func (export "oldest_state_version") (result i32) (i32.const 1))
        """
            .formatted(getDeclaredLayout(build));
    byte[] wasm =
        GuestCompiler.compileResource(
            "trace.wat",
            Map.of(
                "BUILD",
                Integer.toString(build),
                "DECLARATIONS",
                exportsUpgrade(build) ? declarations : "",
                "EXPORT_UPGRADE",
                exportsUpgrade(build) ? "(export \"on_upgrade\")" : ""));
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(wasm);
      BUILDS_BY_SHA256.put(HexFormat.of().formatHex(hash), build);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
    return wasm;
  }
}
