package dev.pawl.storage.state;

import dev.pawl.protocol.wire.Bytes;
import dev.pawl.storage.disk.Checksums;
import dev.pawl.storage.disk.DamageCounter;
import dev.pawl.storage.disk.DamagedDataException;
import dev.pawl.storage.disk.Scrubber;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The scrubber's pass over the state store: it verifies the manifest and each current run. */
final class StoreVerifier implements Scrubber.Pass {
  private final Path directory;
  private final Supplier<List<GroupRuns>> groups;
  private final Committer committer;
  private final DamageCounter damageCounter;

  StoreVerifier(
      Path directory,
      Supplier<List<GroupRuns>> groups,
      Committer committer,
      DamageCounter damageCounter) {
    this.directory = directory;
    this.groups = groups;
    this.committer = committer;
    this.damageCounter = damageCounter;
  }

  @Override
  public void verifyFiles(Scrubber scrubber) throws IOException {
    verifyManifest(scrubber, Manifest.getPath(directory));
    verifyManifest(scrubber, Manifest.getCopyPath(directory));
    for (GroupRuns group : groups.get()) {
      for (Run run : group.getRuns()) {
        try {
          verifyRun(scrubber, run, () -> scrubber.isRunning() && group.getRuns().contains(run));
        } catch (DamagedDataException damage) {
          group.recordLatentDamage(run, damage);
        }
      }
    }
  }

  private void verifyManifest(Scrubber scrubber, Path path) throws IOException {
    if (committer.isRewritePending()) {
      return;
    }
    try {
      Manifest.decode(scrubber.readBytes(path, 0, Integer.MAX_VALUE), path);
    } catch (DamagedDataException damage) {
      damageCounter.record(damage, "The state store's manifest is damaged; writing it again");
      committer.rewriteManifest();
    }
  }

  private static void verifyRun(Scrubber scrubber, Run run, BooleanSupplier shouldContinue)
      throws IOException {
    RunIndex rows = run.getIndex();
    int blockCount =
        rows.getBlockCount() + (rows.hasKeyBlocks() ? rows.getKeyIndex().getBlockCount() : 0);
    Run.Descriptor descriptor = run.getDescriptor();
    byte[] bytes = Bytes.EMPTY;
    long bytesOffset = 0;
    // The index follows the last block, and is verified like one.
    for (int position = 0; position <= blockCount; position++) {
      boolean isIndex = position == blockCount;
      boolean isKeyBlock = rows.hasKeyBlocks() && position >= rows.getBlockCount();
      RunIndex index = isKeyBlock ? rows.getKeyIndex() : rows;
      int block = isKeyBlock ? position - rows.getBlockCount() : position;
      long start = index.getBlockOffset(block);
      long end = isIndex ? run.getSizeBytes() : index.getBlockOffset(block + 1);
      if (end > bytesOffset + bytes.length) {
        if (!shouldContinue.getAsBoolean()) {
          return;
        }
        long readEnd = Math.clamp(start + Scrubber.READ_BYTES, end, run.getSizeBytes());
        long fileOffset = descriptor.dataOffset() + start;
        bytes = scrubber.readBytes(run.getPath(), fileOffset, (int) (readEnd - start));
        bytesOffset = start;
      }
      if (end > bytesOffset + bytes.length
          || Checksums.compute(bytes, (int) (start - bytesOffset), (int) (end - start))
              != (isIndex ? descriptor.indexChecksum() : index.getChecksum(block))) {
        throw new DamagedDataException(
            run.getPath() + " has a checksum mismatch at offset " + start);
      }
    }
  }
}
