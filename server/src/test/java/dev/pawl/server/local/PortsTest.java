package dev.pawl.server.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PortsTest {
  @TempDir Path directory;

  @Test
  void portsOnWhichNothingListensYetAreNotReturnedAgain() throws IOException {
    Path cursorFile = directory.resolve("cursor");
    List<Integer> ports = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      int first = Ports.allocateRange(cursorFile, 3);
      IntStream.range(first, first + 3).forEach(ports::add);
    }
    assertThat(ports).doesNotHaveDuplicates();
  }

  @Test
  void rangeWrapsBeforeTheEphemeralPorts() {
    Path cursorFile = directory.resolve("cursor");
    for (int index = 0; index < 50; index++) {
      assertThat(Ports.allocateRange(cursorFile, 1000)).isBetween(10_000, 31_000);
    }
  }

  @Test
  void symbolicLinkIsNotFollowed() throws IOException {
    Path target = Files.writeString(directory.resolve("target"), "content");
    Path link = Files.createSymbolicLink(directory.resolve("cursor"), target);
    assertThat(Ports.allocateRange(link, 1)).isBetween(10_000, 31_999);
    assertThat(target).hasContent("content");
  }
}
