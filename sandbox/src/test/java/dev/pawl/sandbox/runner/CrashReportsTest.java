package dev.pawl.sandbox.runner;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.pawl.sandbox.Guests;
import dev.pawl.sandbox.NativeTestExecutor;
import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.api.Callback;
import dev.pawl.sandbox.graph.Selection;
import dev.pawl.sandbox.interpreter.CompiledModule;
import dev.pawl.sandbox.interpreter.ExecutionProfile;
import dev.pawl.sandbox.machine.Machine;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CrashReportsTest {
  private static final long MODULE_ID = 0x8123_4567_89AB_CDEFL;

  @TempDir Path directory;

  /** Crashes this process, in a guest if there is an argument and otherwise after one. */
  public static void main(String[] arguments) throws Exception {
    byte[] wasm = Guests.compile(1, "", "(loop (br 0))");
    CompiledModule module = (CompiledModule) new WasmRuntime().load(wasm);
    NativeCode code =
        NativeTestExecutor.compile(
            module, new Selection(ExecutionProfile.EMPTY, Selection.Scope.WHOLE_MODULE));
    NativeRunner runner = new NativeRunner(new Machine(Arena.ofAuto()), _ -> true);
    runner.prepareCall(
        module, code, ImageCache.EMPTY, code.findEntry(Callback.MESSAGE), 1_000_000, null);
    runner.setModuleId(MODULE_ID);
    runner.runSlice(100);
    if (arguments.length > 0) {
      code.free(); // The guest resumes in zeros, which store to address 0.
      runner.runSlice(100);
    }
    MemorySegment.NULL.reinterpret(Long.BYTES).set(JAVA_LONG, 0, 0);
  }

  @Test
  void fatalErrorLogNamesTheModuleOnlyIfItsCodeWasRunning() throws Exception {
    assumeTrue(NativePlatform.findObstacle() == null);
    assertThat(CrashReports.findModuleId(crashProcess("in-guest"))).isEqualTo(MODULE_ID);
    assertThat(CrashReports.findModuleId(crashProcess())).isNull();
  }

  private String crashProcess(String... arguments) throws Exception {
    Path logFile = directory.resolve("error-" + arguments.length + ".log");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED"));
    command.addAll(List.of("-XX:-CreateCoredumpOnCrash", "-XX:ErrorFile=" + logFile));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), getClass().getName()));
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("SIGSEGV");
    assertThat(process.waitFor()).isNotZero();
    return Files.readString(logFile, ISO_8859_1);
  }
}
