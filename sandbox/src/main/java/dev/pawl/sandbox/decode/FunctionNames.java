package dev.pawl.sandbox.decode;

import dev.pawl.sandbox.api.InvalidModuleException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The function names of a binary's name section, which is read only when a trap needs it. */
public final class FunctionNames {
  private static final int FUNCTION_SUBSECTION_ID = 1;
  private static final int ENTRIES_PER_BLOCK = 16;
  private static final int BLOCK_BYTES = 80;
  private static final int MAX_SCANNED_NAME_BYTES = 1024;
  private static final int MAX_NAME_LENGTH = 100;

  private static final String MANGLED_PREFIX = "_ZN";
  private static final Pattern LENGTH_PATTERN = Pattern.compile("[0-9]{1,4}");
  private static final Pattern HASH_PATTERN = Pattern.compile("h[0-9a-f]{16}");

  /** Sorted, because a trap's reason is recorded and must be the same in a replay. */
  private static final Map<String, String> RUST_ESCAPES =
      new TreeMap<>(
          Map.of(
              "$LT$", "<", "$GT$", ">", "$RF$", "&", "$C$", ",", "$u20$", " ", "$u7b$", "{",
              "$u7d$", "}", "..", "::"));

  /** A reader at every {@link #ENTRIES_PER_BLOCK}th entry, by its function index. */
  private final NavigableMap<Long, BinaryReader> blocksByFunction = new TreeMap<>();

  private int entryBytes;

  /** A malformed section gives fewer names, and no error, as the specification requires. */
  public FunctionNames(@Nullable BinaryReader section, int functionCount) {
    try {
      while (section != null && section.hasRemaining()) {
        int id = section.readByte();
        BinaryReader subsection = section.readSlice();
        if (id == FUNCTION_SUBSECTION_ID) {
          // A slice would keep the whole binary in memory.
          byte[] entries = subsection.readRemaining();
          entryBytes = entries.length;
          indexEntries(new BinaryReader(entries), functionCount);
          return;
        }
      }
    } catch (InvalidModuleException _) {
      // The entries before the error stay usable.
    }
  }

  public long getSizeBytes() {
    return entryBytes + (long) BLOCK_BYTES * blocksByFunction.size();
  }

  private void indexEntries(BinaryReader entries, int functionCount) throws InvalidModuleException {
    int entryCount = Math.min(entries.readLength(), functionCount);
    for (int index = 0; index < entryCount; index++) {
      BinaryReader start = entries.copy();
      long function = entries.readUnsigned32();
      entries.readSlice();
      if (index % ENTRIES_PER_BLOCK == 0) {
        blocksByFunction.put(function, start);
      }
    }
  }

  public @Nullable String find(int function) {
    Map.Entry<Long, BinaryReader> block = blocksByFunction.floorEntry((long) function);
    if (block == null) {
      return null;
    }
    BinaryReader entries = block.getValue().copy();
    try {
      for (int index = 0; index < ENTRIES_PER_BLOCK && entries.hasRemaining(); index++) {
        if (entries.readUnsigned32() == function) {
          return entries.copy().readLength() > MAX_SCANNED_NAME_BYTES
              ? null
              : shorten(demangle(entries.readName()));
        }
        entries.readSlice();
      }
      return null;
    } catch (InvalidModuleException _) {
      return null;
    }
  }

  /** Decodes the nested names of Rust's legacy scheme, and returns any other name unchanged. */
  private static String demangle(String name) {
    if (!name.startsWith(MANGLED_PREFIX)) {
      return name;
    }
    List<String> parts = new ArrayList<>();
    Matcher length = LENGTH_PATTERN.matcher(name);
    int offset = MANGLED_PREFIX.length();
    while (offset < name.length() && length.region(offset, name.length()).lookingAt()) {
      offset = length.end() + Integer.parseInt(name, length.start(), length.end(), 10);
      parts.add(name.substring(length.end(), Math.min(offset, name.length())));
    }
    if (parts.size() < 2 || !HASH_PATTERN.matcher(parts.removeLast()).matches()) {
      return name;
    }
    String path = String.join("::", parts).replace("_$", "$");
    for (Map.Entry<String, String> escape : RUST_ESCAPES.entrySet()) {
      path = path.replace(escape.getKey(), escape.getValue());
    }
    return path;
  }

  private static String shorten(String name) {
    return name.length() <= MAX_NAME_LENGTH ? name : name.substring(0, MAX_NAME_LENGTH) + "...";
  }
}
