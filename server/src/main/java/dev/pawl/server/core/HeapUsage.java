package dev.pawl.server.core;

/** Reads the parts of the heap that their owners count, rather than a pool. Thread-safe. */
public interface HeapUsage {
  enum Part {
    EXECUTIONS,
    QUEUED_WORK,
    UNFLUSHED_ROWS,
    LOG_ENTRIES,
    REBUILDS,
    COMPILATIONS,
    FLUSHES,
    INSTANCES,
    MODULES,
    TABLES,
    INDEXES
  }

  long getUsedBytes(Part part);
}
