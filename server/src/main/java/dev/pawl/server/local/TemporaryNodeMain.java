package dev.pawl.server.local;

import dev.pawl.server.NodeMain;

/** A node that also exits when its parent process does, even if that is killed with SIGKILL. */
final class TemporaryNodeMain {
  private TemporaryNodeMain() {}

  static void main(String[] arguments) {
    var _ =
        ProcessHandle.current()
            .parent()
            .orElseThrow()
            .onExit()
            .thenRun(() -> Runtime.getRuntime().halt(1));
    NodeMain.main(arguments);
  }
}
