package dev.pawl.sandbox.code;

import static dev.pawl.sandbox.code.ValueType.I32;
import static dev.pawl.sandbox.code.ValueType.I64;

import java.util.List;
import java.util.Locale;

/** The functions of WASI preview 1. All but {@code proc_exit} return an error number. */
@SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
public enum WasiFunction implements ImportedFunction {
  ARGS_GET(I32, I32),
  ARGS_SIZES_GET(I32, I32),
  ENVIRON_GET(I32, I32),
  ENVIRON_SIZES_GET(I32, I32),
  CLOCK_RES_GET(I32, I32),
  CLOCK_TIME_GET(I32, I64, I32),
  FD_ADVISE(I32, I64, I64, I32),
  FD_ALLOCATE(I32, I64, I64),
  FD_CLOSE(I32),
  FD_DATASYNC(I32),
  FD_FDSTAT_GET(I32, I32),
  FD_FDSTAT_SET_FLAGS(I32, I32),
  FD_FDSTAT_SET_RIGHTS(I32, I64, I64),
  FD_FILESTAT_GET(I32, I32),
  FD_FILESTAT_SET_SIZE(I32, I64),
  FD_FILESTAT_SET_TIMES(I32, I64, I64, I32),
  FD_PREAD(I32, I32, I32, I64, I32),
  FD_PRESTAT_GET(I32, I32),
  FD_PRESTAT_DIR_NAME(I32, I32, I32),
  FD_PWRITE(I32, I32, I32, I64, I32),
  FD_READ(I32, I32, I32, I32),
  FD_READDIR(I32, I32, I32, I64, I32),
  FD_RENUMBER(I32, I32),
  FD_SEEK(I32, I64, I32, I32),
  FD_SYNC(I32),
  FD_TELL(I32, I32),
  FD_WRITE(I32, I32, I32, I32),
  PATH_CREATE_DIRECTORY(I32, I32, I32),
  PATH_FILESTAT_GET(I32, I32, I32, I32, I32),
  PATH_FILESTAT_SET_TIMES(I32, I32, I32, I32, I64, I64, I32),
  PATH_LINK(I32, I32, I32, I32, I32, I32, I32),
  PATH_OPEN(I32, I32, I32, I32, I32, I64, I64, I32, I32),
  PATH_READLINK(I32, I32, I32, I32, I32, I32),
  PATH_REMOVE_DIRECTORY(I32, I32, I32),
  PATH_RENAME(I32, I32, I32, I32, I32, I32),
  PATH_SYMLINK(I32, I32, I32, I32, I32),
  PATH_UNLINK_FILE(I32, I32, I32),
  POLL_ONEOFF(I32, I32, I32, I32),
  PROC_EXIT(I32),
  PROC_RAISE(I32),
  SCHED_YIELD(),
  RANDOM_GET(I32, I32),
  SOCK_ACCEPT(I32, I32, I32),
  SOCK_RECV(I32, I32, I32, I32, I32, I32),
  SOCK_SEND(I32, I32, I32, I32, I32),
  SOCK_SHUTDOWN(I32, I32);

  private final List<ValueType> parameters;

  WasiFunction(ValueType... parameters) {
    this.parameters = List.of(parameters);
  }

  @Override
  public String getImportName() {
    return "wasi_snapshot_preview1." + name().toLowerCase(Locale.ROOT);
  }

  @Override
  public FunctionType getType() {
    return new FunctionType(parameters, this == PROC_EXIT ? List.of() : List.of(I32));
  }
}
