package dev.pawl.sandbox.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.sandbox.WasmRuntime;
import dev.pawl.sandbox.WatCompiler;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StateVersionsTest {
  private final WasmRuntime runtime = new WasmRuntime();

  private static byte[] compile(String fields) throws InvalidModuleException {
    return WatCompiler.compile(
        "(module (memory (export \"memory\") 1) (func (export \"on_message\")) " + fields + ")");
  }

  private static byte[] createScript(String exports) {
    return ("export function onMessage() {} " + exports).getBytes(UTF_8);
  }

  /** Returns a binary and a script with the exports that are not null. */
  private static List<byte[]> createModules(Integer current, Integer oldest, boolean exportsUpgrade)
      throws InvalidModuleException {
    String function = "(func (export \"%s\") (result i32) (i32.const %d))";
    return List.of(
        compile(
            (current == null ? "" : function.formatted("state_version", current))
                + (oldest == null ? "" : function.formatted("oldest_state_version", oldest))
                + (exportsUpgrade ? "(func (export \"on_upgrade\") (param i32))" : "")),
        createScript(
            (current == null ? "" : "export const stateVersion = " + current + ";")
                + (oldest == null ? "" : "export const oldestStateVersion = " + oldest + ";")
                + (exportsUpgrade ? "export function onUpgrade() {}" : "")));
  }

  @ParameterizedTest
  @CsvSource({
    "3,, false, 3",
    "3,, true, 2",
    "1,, true, 1",
    "3, 1, true, 1",
    "2147483647, 2147483647, false, 2147483647"
  })
  void readsADeclaration(int current, Integer oldest, boolean exportsUpgrade, int expectedOldest)
      throws InvalidModuleException {
    for (byte[] module : createModules(current, oldest, exportsUpgrade)) {
      assertThat(runtime.load(module).getStateVersions())
          .isEqualTo(new StateVersions(current, expectedOldest));
      assertThat(StateVersions.isDeclaredIn(module)).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({
    ",, true, must also export state_version",
    ", 1, false, must also export state_version",
    "0,, false, must be positive",
    "-1,, true, must be positive",
    "2, 0, true, must be from 1",
    "2, 3, true, must be from 1",
    "2, 1, false, must export on_upgrade"
  })
  void refusesAnInvalidDeclaration(
      Integer current, Integer oldest, boolean exportsUpgrade, String reason)
      throws InvalidModuleException {
    for (byte[] module : createModules(current, oldest, exportsUpgrade)) {
      assertThatThrownBy(() -> runtime.load(module))
          .isInstanceOf(InvalidModuleException.class)
          .hasMessageContaining(reason);
    }
  }

  @Test
  void refusesADeclarationOfAnotherTypeOrOneThatTraps() throws InvalidModuleException {
    for (byte[] module :
        List.of(
            compile("(global (export \"state_version\") i32 (i32.const 2))"),
            compile("(func (export \"state_version\") (result i64) (i64.const 2))"),
            compile("(func (export \"state_version\") (result i32) unreachable)"),
            createScript("export const stateVersion = '2';"),
            createScript("export const stateVersion = 1.5;"),
            createScript("export function stateVersion() { return 2; }"))) {
      assertThatThrownBy(() -> runtime.load(module))
          .isInstanceOf(InvalidModuleException.class)
          .hasMessageFindingMatch("state_?[vV]ersion");
    }
  }

  @Test
  void earlierLevelLoadsAnUpgradeWithoutADeclaration() throws InvalidModuleException {
    for (byte[] module : createModules(null, null, true)) {
      assertThat(
              runtime
                  .load(module, ExecutionLevel.SECOND_SCRIPT_ENGINE, new byte[0])
                  .getStateVersions())
          .isNull();
      assertThat(StateVersions.isDeclaredIn(module)).isFalse();
    }
  }

  @Test
  void findsABundlersExportButNoFieldOfThatName() {
    assertThat(
            StateVersions.isDeclaredIn(
                createScript("var a=2;export{b as onTimer,a as stateVersion}")))
        .isTrue();
    assertThat(StateVersions.isDeclaredIn(createScript("const state = { stateVersion: 2 };")))
        .isFalse();
  }
}
