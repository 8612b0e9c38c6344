package dev.pawl.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.storage.disk.FileHandle;
import dev.pawl.storage.disk.FileSystem;
import dev.pawl.storage.local.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The simulated disk checks where syncs are called. This checks that they reach the kernel. */
class LocalSyncTest {
  @Test
  void syncsOfFilesAndDirectoriesForceTheirChannels(@TempDir Path directory) throws IOException {
    FileSystem files = new LocalFileSystem(directory);
    Path file = directory.resolve("file");
    Path recordingFile = directory.resolve("events.jfr");
    files.createFile(file);

    try (Recording recording = new Recording();
        FileHandle handle = files.open(file, FileSystem.Access.DIRECT)) {
      recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
      recording.start();
      handle.sync();
      files.syncDirectory(directory);
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .map(event -> event.getString("path"))
        .contains(file.toString(), directory.toString());
  }
}
