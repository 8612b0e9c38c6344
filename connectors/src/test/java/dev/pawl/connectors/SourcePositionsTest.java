package dev.pawl.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.connectors.ModelMember.Group;
import dev.pawl.connectors.ModelMember.Stream;
import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.position.Checkpoint;
import dev.pawl.connectors.position.ChecksumIndex;
import dev.pawl.connectors.position.RecordSamples;
import dev.pawl.connectors.position.RestartRequiredException;
import dev.pawl.protocol.PawlException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs a source on a {@link ModelLog} that loses records. Unless errors stop it, each record that
 * Kafka kept until the source could read it is applied once, or is a dead letter. The one exception
 * is that of the failure model: see {@code Model.expire}.
 */
@Tag("slow")
class SourcePositionsTest {
  private static final Pattern RESET_OFFSET = Pattern.compile("group 'model' to (\\d+)");

  enum Fault {
    CRASH,
    /** The member pauses, and its successor starts. */
    EXPULSION,
    /** Kafka reuses offsets, the expelled members read them, and the cleaner runs. */
    EXPELLED_READ,
    ELECTION,
    /** A new replica becomes the leader. */
    MOVE,
    UNCLEAN_ELECTION,
    REUSED_OFFSETS,
    SNAPSHOT,
    SNAPSHOT_RESTORE,
    RETENTION,
    /** Removes any record, of a log whose keys are unique. */
    COMPACTION,
    /** Removes the superseded records, of a log with a few busy keys and many quiet ones. */
    KEY_COMPACTION,
    PAWL_LOSS,
    /** The checkpoint becomes one of release 0.2.0, which has no samples. */
    UPGRADE,
    /** Pawl is restored into another partition count, so its marks become filters. */
    REPARTITION
  }

  enum Mix {
    /** No error is allowed. */
    HARMLESS(EnumSet.of(Fault.CRASH, Fault.ELECTION, Fault.PAWL_LOSS)),
    /** No error is allowed. */
    UPGRADED(EnumSet.of(Fault.CRASH, Fault.UPGRADE, Fault.PAWL_LOSS)),
    UPGRADED_AND_COMPACTED(EnumSet.of(Fault.UPGRADE, Fault.COMPACTION, Fault.PAWL_LOSS)),
    /** No error is allowed, since compaction may drop unread records. */
    COMPACTED(EnumSet.of(Fault.CRASH, Fault.ELECTION, Fault.COMPACTION)),
    /** No error is allowed. */
    KEYS_COMPACTED(EnumSet.of(Fault.CRASH, Fault.ELECTION, Fault.KEY_COMPACTION)),
    /** No error is allowed. */
    MOVED(EnumSet.of(Fault.CRASH, Fault.MOVE, Fault.KEY_COMPACTION)),
    MOVED_AND_TRUNCATED(
        EnumSet.of(Fault.CRASH, Fault.MOVE, Fault.KEY_COMPACTION, Fault.UNCLEAN_ELECTION)),
    TRUNCATED(EnumSet.of(Fault.CRASH, Fault.ELECTION, Fault.UNCLEAN_ELECTION, Fault.RETENTION)),
    REUSED(EnumSet.of(Fault.CRASH, Fault.ELECTION, Fault.UNCLEAN_ELECTION, Fault.REUSED_OFFSETS)),
    /** An operator resets the offset as each error says. No error remains. */
    REUSED_AND_RESET(
        EnumSet.of(Fault.CRASH, Fault.ELECTION, Fault.REUSED_OFFSETS, Fault.KEY_COMPACTION)),
    /** Likewise. */
    ROLLED_BACK_AND_RESET(EnumSet.of(Fault.CRASH, Fault.SNAPSHOT, Fault.SNAPSHOT_RESTORE)),
    REUSED_AND_COMPACTED(EnumSet.of(Fault.CRASH, Fault.REUSED_OFFSETS, Fault.KEY_COMPACTION)),
    EXPELLED(EnumSet.of(Fault.EXPULSION, Fault.EXPELLED_READ, Fault.KEY_COMPACTION)),
    REUSED_AND_EXPIRED(EnumSet.of(Fault.CRASH, Fault.REUSED_OFFSETS, Fault.RETENTION)),
    ROLLED_BACK_AND_COMPACTED(
        EnumSet.of(
            Fault.CRASH,
            Fault.SNAPSHOT,
            Fault.SNAPSHOT_RESTORE,
            Fault.KEY_COMPACTION,
            Fault.REPARTITION)),
    /** The group's offset is rolled back with the log, and a supervisor restarts the source. */
    ROLLED_BACK(EnumSet.of(Fault.CRASH, Fault.SNAPSHOT, Fault.SNAPSHOT_RESTORE)),
    RESTORED(EnumSet.of(Fault.CRASH, Fault.COMPACTION, Fault.RETENTION, Fault.PAWL_LOSS));

    @SuppressWarnings("ImmutableEnumChecker")
    final List<Fault> faults;

    Mix(Set<Fault> faults) {
      this.faults = List.copyOf(faults);
    }

    boolean resetsOffset() {
      return this == REUSED_AND_RESET || this == ROLLED_BACK_AND_RESET;
    }
  }

  private static final class Model {
    final Mix mix;
    final Random random;
    final ModelLog log = new ModelLog();
    final Group group = new Group();
    final Stream stream = new Stream(false);
    final Set<Integer> expectedIds = new HashSet<>();
    final Set<Integer> expiredIds = new HashSet<>();
    final Set<Integer> deadLetterIds = new HashSet<>();

    /** The records that were applied but not committed at a crash. */
    final Set<Integer> uncommittedIds = new HashSet<>();

    final List<Fault> faults = new ArrayList<>();
    final List<ModelMember> expelledMembers = new ArrayList<>();

    long highestEndOffset;
    long snapshotEndOffset;
    OffsetAndMetadata snapshotCommit = group.offset;
    Map<String, ChecksumIndex.Entry> snapshotChecksums = Map.of();
    int errorCount;

    /** Null while no source runs. */
    ModelMember member;

    Model(Mix mix, int seed) {
      this.mix = mix;
      random = new Random(seed);
      if (mix.faults.contains(Fault.KEY_COMPACTION)) {
        log.keysById = _ -> random.nextInt(random.nextInt(4) == 0 ? 40 : 3);
      }
    }

    void append(int count) {
      long offset = log.endOffset;
      log.append(count);
      log.recordsByOffset
          .tailMap(offset)
          .values()
          .forEach(it -> expectedIds.add(ModelLog.getId(it)));
    }

    void runSource() {
      try {
        runMember();
      } catch (PawlException e) {
        if (mix.resetsOffset() && ++errorCount <= 20) {
          resetOffset(e);
          return;
        } else if (!mix.faults.contains(Fault.SNAPSHOT_RESTORE) || ++errorCount > 20) {
          throw e;
        }
        // A routed source goes on committing while a stream's records wait.
        if (random.nextBoolean()) {
          member.tryCommit(random.nextBoolean());
        }
        member = null;
      }
    }

    void resetOffset(PawlException error) {
      Matcher matcher = RESET_OFFSET.matcher(error.getMessage());
      assertThat(matcher.find()).as(error.getMessage()).isTrue();
      crash();
      group.offset =
          Checkpoint.parse(group.offset)
              .toUnfenced()
              .resetTo(Long.parseLong(matcher.group(1)), log.open(), group.checksums, false)
              .toKafkaOffset();
      group.resetEpoch = log.getEpoch();
    }

    void runMember() {
      if (member == null) {
        member = new ModelMember(log, group);
      }
      try {
        member.read(random.nextInt(1, 30));
        member.getProgress().checkLeaderEpoch(log.getEpoch());
        member.getProgress().checkHistory(stream.historyId);
        member.deliver(stream, random.nextInt(30), deadLetterIds::add);
        if (random.nextInt(4) == 0) {
          member.loseAnswer();
        }
        if (random.nextBoolean()) {
          member.tryCommit(/* isClosing= */ false);
        }
      } catch (RestartRequiredException _) {
        member.restart(stream);
      }
    }

    void injectFault(Fault fault) {
      faults.add(fault);
      long offset = random.nextLong(log.startOffset, log.endOffset + 1);
      switch (fault) {
        case CRASH -> crash();
        case EXPULSION -> expelMember();
        case EXPELLED_READ -> {
          injectFault(Fault.REUSED_OFFSETS);
          expelledMembers.removeIf(expelled -> !tryReadAsExpelled(expelled));
          injectFault(Fault.KEY_COMPACTION);
        }
        case ELECTION -> log.electLeader();
        case MOVE -> log.movePartition();
        case UNCLEAN_ELECTION -> {
          truncate(offset);
          log.electLeader();
          append(random.nextInt(30));
          if (member == null && mix.faults.contains(Fault.RETENTION) && random.nextBoolean()) {
            log.deleteBefore(Math.clamp(group.offset.offset(), log.startOffset, log.endOffset));
          }
        }
        case REUSED_OFFSETS -> {
          truncate(Math.max(offset, log.getEpochStartOffset()));
          append(random.nextInt(30));
        }
        case SNAPSHOT -> {
          snapshotEndOffset = log.endOffset;
          snapshotCommit = group.offset;
          snapshotChecksums = Map.copyOf(group.checksums.storedByKey);
        }
        case SNAPSHOT_RESTORE -> {
          truncate(snapshotEndOffset);
          group.offset = snapshotCommit;
          group.checksums.storedByKey.clear();
          group.checksums.storedByKey.putAll(snapshotChecksums);
          append(random.nextInt(30));
        }
        case RETENTION -> {
          if (member == null) {
            expire(offset);
          }
        }
        case COMPACTION -> compact(offset);
        case KEY_COMPACTION -> {
          append(random.nextInt(10));
          log.findSupersededOffsets(random.nextBoolean() ? offset : log.endOffset)
              .forEach(it -> expectedIds.remove(ModelLog.getId(log.recordsByOffset.remove(it))));
        }
        case REPARTITION -> {
          crash();
          stream.restoredCount = stream.applied.size();
        }
        case UPGRADE -> {
          crash();
          Checkpoint checkpoint = Checkpoint.parse(group.offset);
          // Release 0.2.0 has no second read that is partly verified.
          if (checkpoint.position() == checkpoint.delivery().settledEnd()) {
            RecordSamples none = RecordSamples.startAt(checkpoint.position());
            group.offset = checkpoint.withSamples(LogPosition.NO_EPOCH, none).toKafkaOffset();
          }
        }
        case PAWL_LOSS -> {
          long position = log.open().fetchPosition(offset);
          stream.applied.removeIf(it -> it.position() >= position);
          stream.appliedIds.retainAll(stream.applied.stream().map(Stream.Applied::id).toList());
          stream.historyId++;
        }
      }
      if (member != null) {
        member.getProgress().onReconnection();
      }
    }

    void expelMember() {
      if (member != null) {
        expelledMembers.add(member);
      }
      crash();
      group.owner = null;
    }

    /** Returns false if {@code expelled} has stopped with an error. */
    boolean tryReadAsExpelled(ModelMember expelled) {
      expelled.getProgress().onReconnection();
      try {
        // The first poll only verifies the log.
        expelled.read(1);
        expelled.read(200);
        if (random.nextBoolean()) {
          expelled.restart(stream);
          expelled.read(1);
          expelled.read(200);
        }
        expelled.tryCommit(/* isClosing= */ false);
        group.checksums.flush();
        return true;
      } catch (PawlException | RestartRequiredException _) {
        return false;
      }
    }

    void crash() {
      member = null;
      stream.applied.stream()
          .filter(applied -> applied.position() >= LogPosition.of(group.offset))
          .forEach(applied -> uncommittedIds.add(applied.id()));
      if (random.nextBoolean()) {
        group.checksums.unflushedByKey.clear();
      }
    }

    /**
     * Kafka's answers show no reuse if retention has left no record at an offset that was read, and
     * has removed none after the checkpoint.
     */
    void expire(long offset) {
      boolean leavesNoEvidence =
          mix == Mix.REUSED_AND_EXPIRED
              && offset >= Checkpoint.parse(group.offset).samples().getEndOffset()
              && offset <= group.offset.offset();
      log.recordsByOffset
          .headMap(offset)
          .values()
          .forEach(it -> expiredIds.add(ModelLog.getId(it)));
      log.deleteBefore(offset);
      if (leavesNoEvidence) {
        expectedIds.removeAll(expiredIds);
      }
    }

    /** Compaction may remove a record that no checkpoint has passed, as if it was never read. */
    void compact(long offset) {
      var record = log.recordsByOffset.remove(offset);
      if (record != null
          && LogPosition.of(record) >= Checkpoint.parse(group.offset).delivery().settledEnd()) {
        expectedIds.remove(ModelLog.getId(record));
      }
    }

    void truncate(long offset) {
      highestEndOffset = Math.max(highestEndOffset, log.endOffset);
      log.recordsByOffset
          .tailMap(offset)
          .values()
          .forEach(it -> expectedIds.remove(ModelLog.getId(it)));
      log.truncate(offset);
    }

    void runToEnd() {
      while (member == null
          || LogPosition.of(group.offset) < LogPosition.of(log.getEpoch(), log.endOffset)
          || Checkpoint.parse(group.offset).historyId() != stream.historyId) {
        runSource();
      }
    }

    /** Returns false if the source has stopped with an error. */
    boolean run() {
      try {
        for (int step = 0; step < 60; step++) {
          switch (random.nextInt(8)) {
            case 0, 1 -> append(random.nextInt(10));
            case 2 -> injectFault(mix.faults.get(random.nextInt(mix.faults.size())));
            case 3 -> log.appendMarker();
            default -> runSource();
          }
        }
        // The source compares the log when it gets its next record.
        append(1 + Math.toIntExact(Math.max(0, highestEndOffset - log.endOffset)));
        runToEnd();
        return true;
      } catch (PawlException _) {
        return false;
      }
    }
  }

  @Test
  void reusedOffsetsAreReportedAlthoughCompactionHasRemovedEverySample() {
    Model model = new Model(Mix.COMPACTED, 0);
    model.append(100);
    model.runToEnd();
    model.member = null;
    model.truncate(50);
    model.append(60);
    Checkpoint.parse(model.group.offset)
        .samples()
        .samples()
        .forEach(sample -> model.log.recordsByOffset.remove(sample.getEndOffset() - 1));

    try {
      model.runToEnd();
    } catch (PawlException e) {
      assertThat(e).hasMessageContaining("without a new leader epoch");
      return;
    }

    assertThat(model.stream.appliedIds)
        .as("new records")
        .containsAll(model.log.recordsByOffset.values().stream().map(ModelLog::getId).toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movedPartitionThatLacksACompactedEpochMakesNoDeadLetter(boolean readsAgain) {
    Model model = new Model(Mix.HARMLESS, 0);
    model.append(30);
    model.log.movePartition();
    model.log.keysById = _ -> -1;
    model.append(10);
    model.runToEnd();
    model.member = null;
    model.log.movePartition();
    model.append(1);
    model.log.findSupersededOffsets(41).forEach(model.log.recordsByOffset::remove);
    model.log.movePartition();
    assertThat(model.log.open().hasEpoch(1)).isFalse();
    if (readsAgain) {
      model.group.offset =
          Checkpoint.parse(model.group.offset).rewindTo(0, model.log.open()).toKafkaOffset();
    }
    model.append(1);

    model.runToEnd();

    assertThat(model.deadLetterIds).isEmpty();
    assertThat(model.stream.appliedIds).hasSize(42).doesNotHaveDuplicates();
  }

  @Test
  void copyOfAnExpelledMemberVerifiesNoMarkOfItsSuccessor() {
    Model model = new Model(Mix.HARMLESS, 0);
    model.append(10);
    model.runToEnd();
    ModelMember expelled = model.member;
    model.expelMember();
    model.append(20);
    model.runToEnd();
    model.expelMember();
    model.truncate(10);
    model.append(30);
    assertThat(model.tryReadAsExpelled(expelled)).isTrue();
    // The group's offset expires.
    model.group.offset = model.group.copy.toUnfenced().toKafkaOffset();

    assertThatThrownBy(model::runToEnd).hasMessageContaining("without a new leader epoch");
  }

  @Test
  void recordAtTheOffsetOfALostMarkerIsAppliedAfterTheLastSampleHasExpired() {
    Model model = new Model(Mix.HARMLESS, 0);
    model.append(1);
    model.log.appendMarker();
    model.log.appendMarker();
    model.runToEnd();
    model.member = null;
    model.truncate(2);
    model.append(2);
    model.log.deleteBefore(2);

    model.runToEnd();

    assertThat(model.stream.appliedIds).containsExactly(1, 2, 3);
  }

  @Test
  void secondReadPassesTheTransactionMarkersThatRelease020HasRead() {
    Model model = new Model(Mix.HARMLESS, 0);
    model.append(10);
    model.log.appendMarker();
    model.append(10);
    model.group.offset =
        LogPosition.toKafkaOffset(
            LogPosition.of(0, model.log.endOffset), "2 " + "a".repeat(22) + " 0 false 0");
    model.group.offset =
        Checkpoint.parse(model.group.offset).withRouting("--model").toKafkaOffset();
    model.stream.historyId++;

    assertThatNoException().isThrownBy(model::runToEnd);

    assertThat(model.stream.appliedIds).hasSameElementsAs(model.expectedIds);
  }

  @ParameterizedTest
  @EnumSource
  void eachRecordIsAppliedOnceOrReported(Mix mix) {
    int completedCount = 0;
    for (int seed = 0; seed < Integer.getInteger("seeds", 2000); seed++) {
      Model model = new Model(mix, seed);

      boolean isComplete = model.run();

      String description = "seed %d with %s".formatted(seed, model.faults);
      assertThat(model.stream.appliedIds).as(description).doesNotHaveDuplicates();
      switch (mix) {
        case TRUNCATED,
            MOVED_AND_TRUNCATED,
            REUSED_AND_RESET,
            ROLLED_BACK_AND_RESET,
            EXPELLED,
            REUSED,
            REUSED_AND_COMPACTED,
            ROLLED_BACK_AND_COMPACTED -> {}
        case COMPACTED, KEYS_COMPACTED, MOVED, RESTORED, UPGRADED_AND_COMPACTED ->
            assertThat(model.deadLetterIds).as(description).isSubsetOf(model.uncommittedIds);
        case HARMLESS, UPGRADED, ROLLED_BACK, REUSED_AND_EXPIRED ->
            assertThat(model.deadLetterIds).as(description).isEmpty();
      }
      if (isComplete) {
        completedCount++;
        model.stream.appliedIds.forEach(model.expectedIds::remove);
        assertThat(model.deadLetterIds).as(description).containsAll(model.expectedIds);
      } else {
        assertThat(mix)
            .as(description)
            .isNotIn(Mix.HARMLESS, Mix.UPGRADED, Mix.COMPACTED, Mix.KEYS_COMPACTED, Mix.MOVED)
            .matches(it -> !it.resetsOffset());
      }
    }
    assertThat(completedCount).isGreaterThan(200);
  }
}
