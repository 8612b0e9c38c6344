package dev.pawl.server.config;

import static dev.pawl.server.config.Settings.createIntegerParser;

import com.sun.management.OperatingSystemMXBean;
import dev.pawl.server.heap.HeapManager;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The share of its machine that a node may use, from which its threads, heap and caches are sized.
 *
 * @param loopCount one loop for the catalog, and the rest for partitions
 * @param memoryBytes for the whole process
 * @param instanceMemoryBytes the part of the heap past which instances are evicted
 * @param isHeapPretouched whether the JVM maps its whole heap when it starts
 * @param mayPinThreads whether a small machine's busiest threads are bound to CPUs
 * @param hasNativeTier whether modules are compiled to machine code, where the platform allows it
 * @param logBytes the cap on the WAL that recovery needs; empty for the storage's default
 * @param historyBytes the cap on replay history; empty for the storage's default
 */
public record Resources(
    int coreCount,
    int loopCount,
    long memoryBytes,
    long instanceMemoryBytes,
    boolean isHeapPretouched,
    boolean mayPinThreads,
    boolean hasNativeTier,
    OptionalLong logBytes,
    OptionalLong historyBytes,
    int historyHours) {
  public static final long MIB = 1 << 20;
  public static final int MIN_MEMORY_MIB = 256;
  public static final int MIN_LOG_MIB = 16;

  private static final int MAX_CORE_COUNT = 4096;
  private static final int MAX_LOOP_COUNT = 64;
  private static final int MAX_DEFAULT_PARTITION_LOOP_COUNT = 16;
  private static final int DEFAULT_HISTORY_HOURS = 24;

  /** What the JVM itself and the buffers may take outside the heap, even on a small node. */
  private static final long FIXED_OFF_HEAP_BYTES = 384 * MIB;

  /** Below this, they leave the native tier too little. */
  private static final long MIN_NATIVE_TIER_MEMORY_BYTES = 1536 * MIB;

  private static final long SMALL_FOOTPRINT_BYTES = 1024 * MIB;

  /** What the default for instances leaves to buffers whose size does not follow the heap's. */
  private static final long FIXED_OVERHEAD_BYTES = 256 * MIB;

  private static final long SMALL_HEAP_BYTES = 2048 * MIB;
  private static final long MAX_YOUNG_GENERATION_MIB = 1024;

  /**
   * By default the JIT compiler omits the branches that have never run, and discards its code when
   * one does. So a tenant's first trap, timer or unusual opcode would stall every loop for half a
   * second; see {@code journal/tenant-isolation.md}.
   */
  private static final List<String> NO_SPECULATION_OPTIONS =
      List.of(
          "-XX:PerMethodTrapLimit=0",
          "-XX:PerBytecodeTrapLimit=0",
          // With those limits, each null and range check would otherwise get code that throws.
          "-XX:-OmitStackTraceInFastThrow",
          "-XX:-ProfileExceptionHandlers",
          "-XX:-UseTypeSpeculation");

  /**
   * From a profile, the JIT compiler can turn the interpreter's switch into a linear chain of
   * comparisons, which makes guests several times slower. Without one, it always uses a jump table;
   * see {@code journal/interpreter-switch.md}.
   */
  private static final List<String> JUMP_TABLE_OPTIONS =
      List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-UseSwitchProfiling");

  static Resources parse(Settings settings) {
    int coreCount =
        settings
            .find("core-count", createIntegerParser(1, MAX_CORE_COUNT))
            .orElse(Runtime.getRuntime().availableProcessors());
    int loopCount =
        settings
            .find("loop-count", createIntegerParser(2, MAX_LOOP_COUNT))
            .orElse(getDefaultLoopCount(coreCount));
    long memoryBytes =
        findBytes(settings, "memory-mib", MIN_MEMORY_MIB)
            .orElse(Math.max(getMachineMemoryBytes() * 3 / 4, MIN_MEMORY_MIB * MIB));
    long heapBytes = getHeapBytes(memoryBytes);
    long instanceMemoryBytes =
        findBytes(settings, "instance-memory-mib", 1)
            .orElse(Math.max(heapBytes / 2 - FIXED_OVERHEAD_BYTES, heapBytes / 8));
    if (instanceMemoryBytes > heapBytes * 3 / 4) {
      throw settings.createError(
          "instance-memory-mib %d exceeds %d, the most that memory-mib %d allows"
              .formatted(instanceMemoryBytes / MIB, heapBytes * 3 / 4 / MIB, memoryBytes / MIB));
    }
    // Has no effect, and is accepted so that the files of release 0.2.0 load.
    var _ = settings.find("compile-scripts", Settings::parseBoolean);
    return new Resources(
        coreCount,
        loopCount,
        memoryBytes,
        instanceMemoryBytes,
        settings.find("pretouch-heap", Settings::parseBoolean).orElse(false),
        settings.find("pin-threads", Settings::parseBoolean).orElse(true),
        settings
            .find("native-tier", Settings::parseBoolean)
            .orElse(memoryBytes >= MIN_NATIVE_TIER_MEMORY_BYTES),
        findBytes(settings, "log-mib", MIN_LOG_MIB),
        findBytes(settings, "history-mib", 0),
        settings
            .find("history-hours", createIntegerParser(0, Integer.MAX_VALUE))
            .orElse(DEFAULT_HISTORY_HOURS));
  }

  /** Returns the machine's memory, or the limit of this process's container. */
  public static long getMachineMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  public int getIoThreadCount() {
    return Math.clamp(coreCount / 3, 1, 8);
  }

  /** Returns the capacity of the native tier, which is a part of the memory outside the heap. */
  public long getNativeTierBytes() {
    long offHeapBytes = memoryBytes - getHeapBytes(memoryBytes);
    return Math.max(
        Math.min(offHeapBytes / 4, (offHeapBytes - FIXED_OFF_HEAP_BYTES) / 2), 32 * MIB);
  }

  /** Returns whether replication's windows and cache must be smaller than their defaults. */
  public boolean isSmallHeap() {
    return getHeapBytes(memoryBytes) < SMALL_HEAP_BYTES;
  }

  /** Returns whether the node trades speed for size, so that many fit on one machine. */
  public boolean isSmallFootprint() {
    return memoryBytes < SMALL_FOOTPRINT_BYTES;
  }

  /** Returns the options of the node's JVM. None contains white space. */
  public List<String> getJvmOptions() {
    List<String> options =
        new ArrayList<>(
            List.of(
                "--enable-native-access=ALL-UNNAMED",
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+PerfDisableSharedMem",
                "-XX:ActiveProcessorCount=" + coreCount,
                "-Xmx" + getHeapBytes(memoryBytes) / MIB + "m",
                "-Dio.netty.allocator.type=pooled",
                "-Dio.netty.leakDetection.level=disabled",
                "-Dorg.slf4j.simpleLogger.showDateTime=true",
                "-Dorg.slf4j.simpleLogger.dateTimeFormat=yyyy-MM-dd'T'HH:mm:ss.SSSXXX",
                "-Dorg.slf4j.simpleLogger.showShortLogName=true"));
    if (isSmallFootprint()) {
      options.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms32m"));
    } else {
      // Regions are large enough that a full peer frame is not a humongous allocation.
      // A small heap would lose too much to partly filled ones.
      long heapMib = getHeapBytes(memoryBytes) / MIB;
      options.addAll(List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=15"));
      options.add("-XX:G1HeapRegionSize=" + (isSmallHeap() ? "4m" : "16m"));
      options.add("-Xms" + heapMib + "m");
      options.add("-XX:+" + HeapManager.REQUIRED_FLAG);
      // G1 would leave 5% of the whole heap uncollected, however little of it is in use.
      options.add("-XX:G1HeapWastePercent=1");
      if (isHeapPretouched) {
        // Off by default: it takes seconds and all of the memory, and stalls other processes. It
        // suits a dedicated machine whose heap grows faster than HeapManager maps it; see
        // journal/heap-size.md.
        options.add("-XX:+AlwaysPreTouch");
      }
      // The young generation shrinks while much survives, as when instances are loaded.
      long youngMib = Math.min(heapMib / 6, MAX_YOUNG_GENERATION_MIB);
      options.add("-XX:NewSize=" + youngMib / 4 + "m");
      options.add("-XX:MaxNewSize=" + youngMib + "m");
      // What survives two collections is an instance.
      options.add("-XX:MaxTenuringThreshold=1");
      options.addAll(NO_SPECULATION_OPTIONS);
      options.addAll(JUMP_TABLE_OPTIONS);

      if ("Linux".equals(System.getProperty("os.name"))) {
        options.add("-XX:+UseTransparentHugePages");
        if (isSmallHeap()) {
          // The C library would keep about 100 MiB that the JIT compiler and the sockets have
          // freed.
          options.add("-XX:TrimNativeHeapInterval=1000");
        }
      }
    }
    return options;
  }

  /** Loops share threads while they are not busy, so more of them only help with uneven load. */
  private static int getDefaultLoopCount(int coreCount) {
    return 1 + Math.clamp(coreCount - 1, 1, MAX_DEFAULT_PARTITION_LOOP_COUNT);
  }

  public static long getHeapBytes(long memoryBytes) {
    return memoryBytes * 2 / 3;
  }

  private static OptionalLong findBytes(Settings settings, String key, int minimumMib) {
    return settings
        .find(key, createIntegerParser(minimumMib, Integer.MAX_VALUE))
        .map(mib -> OptionalLong.of(mib * MIB))
        .orElse(OptionalLong.empty());
  }
}
