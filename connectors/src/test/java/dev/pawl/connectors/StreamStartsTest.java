package dev.pawl.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.connectors.ModelMember.Group;
import dev.pawl.connectors.ModelMember.Stream;
import dev.pawl.connectors.kafka.LogPosition;
import dev.pawl.connectors.position.Checkpoint;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Recreates a stream while earlier owners of its Kafka partition go on at any later time. */
@Tag("slow")
class StreamStartsTest {
  enum Bypass {
    RESET,
    TOKEN,
    STANDBY
  }

  private static final class Model {
    final ModelLog log = new ModelLog();
    final Group group = new Group();
    final List<ModelMember> members = new ArrayList<>(List.of(new ModelMember(log, group)));
    final List<Stream> streams = new ArrayList<>(List.of(new Stream(false)));
    final Set<Integer> deadLetterIds = new HashSet<>();

    void runStep(Random random, boolean hasPausedOwners) {
      ModelMember member = members.get(random.nextInt(members.size()));
      switch (random.nextInt(11)) {
        case 0, 1 -> log.append(random.nextInt(10));
        case 2, 3 -> member.read(random.nextInt(1, 20));
        case 4, 5 -> member.deliver(streams.getLast(), random.nextInt(20), deadLetterIds::add);
        case 6 -> member.tryCommit(/* isClosing= */ false);
        case 7 -> recreateStream();
        case 9 -> observeLogEnd(member);
        case 8 -> {
          if (random.nextBoolean()) {
            log.electLeader();
          } else {
            // An operator resets the offset, or Pawl's history changes.
            group.owner.tryCommit(/* isClosing= */ true);
            group.offset = Checkpoint.parse(group.offset).rewindTo(0, log.open()).toKafkaOffset();
            members.remove(group.owner);
            members.add(new ModelMember(log, group));
          }
        }
        default -> {
          if (!hasPausedOwners || random.nextBoolean()) {
            group.owner.tryCommit(/* isClosing= */ true);
            members.remove(group.owner);
          }
          members.add(new ModelMember(log, group));
        }
      }
    }

    void recreateStream() {
      streams.getLast().isRemoved = true;
      streams.add(new Stream(true));
      streams.getLast().id = streams.size();
    }

    void observeLogEnd(ModelMember member) {
      member
          .getProgress()
          .onLogEnd(streams.getLast().id, LogPosition.of(log.getEpoch(), log.endOffset));
    }

    /** Moves the group's offset to the log's end without a delivery to this cluster. */
    void bypassCluster(Bypass bypass, int recordCount) {
      group.owner.tryCommit(/* isClosing= */ true);
      log.append(recordCount);
      if (bypass == Bypass.RESET) {
        resetOffset(log.endOffset);
      } else {
        group.clusterId = bypass == Bypass.STANDBY ? 2 : 1;
        ModelMember member = new ModelMember(log, group);
        Stream standby = new Stream(false);
        for (int step = 0; step < 2; step++) {
          member.read(Integer.MAX_VALUE);
        }
        member.tryCommit(/* isClosing= */ false);
        if (bypass == Bypass.STANDBY) {
          member.deliver(standby, Integer.MAX_VALUE, _ -> {});
        } else {
          member.rejectAll();
        }
        member.tryCommit(/* isClosing= */ true);
        group.clusterId = 1;
      }
      resetOffset(0);
      members.clear();
      members.add(new ModelMember(log, group));
    }

    void resetOffset(long offset) {
      group.offset =
          Checkpoint.parse(group.offset)
              .resetTo(offset, log.open(), group.checksums, false)
              .toKafkaOffset();
    }

    /** Returns the ids that all streams have applied. */
    List<Integer> runSeed(int seed, boolean hasPausedOwners) {
      Random random = new Random(seed);
      for (int step = 0; step < 100; step++) {
        runStep(random, hasPausedOwners);
      }
      return deliverAll();
    }

    List<Integer> deliverAll() {
      for (int step = 0; step < 4; step++) {
        group.owner.read(Integer.MAX_VALUE);
        group.owner.tryCommit(/* isClosing= */ false);
        group.owner.deliver(streams.getLast(), Integer.MAX_VALUE, deadLetterIds::add);
      }
      return streams.stream().flatMap(stream -> stream.appliedIds.stream()).toList();
    }

    List<Integer> listIds() {
      return log.recordsByOffset.values().stream().map(ModelLog::getId).toList();
    }
  }

  @Test
  void noRecordReachesTwoStreamsOrIsDropped() {
    for (int seed = 0; seed < 3000; seed++) {
      Model model = new Model();

      List<Integer> appliedIds = model.runSeed(seed, /* hasPausedOwners= */ true);

      assertThat(appliedIds).as("seed %d", seed).doesNotHaveDuplicates();
      model.deadLetterIds.addAll(appliedIds);
      assertThat(model.deadLetterIds).as("seed %d", seed).isEqualTo(Set.copyOf(model.listIds()));
    }
  }

  @ParameterizedTest
  @EnumSource
  void secondReadSkipsNoRecordThatBypassedTheCluster(Bypass bypass) {
    for (int seed = 0; seed < 500; seed++) {
      Model model = new Model();
      Random random = new Random(seed);
      for (int step = 1; step <= 60; step++) {
        model.runStep(random, /* hasPausedOwners= */ true);
        if (step % 30 == 0) {
          model.bypassCluster(bypass, random.nextInt(1, 10));
        }
      }

      List<Integer> appliedIds = model.runSeed(seed, /* hasPausedOwners= */ true);

      assertThat(appliedIds).as("seed %d", seed).doesNotHaveDuplicates();
      model.deadLetterIds.addAll(appliedIds);
      assertThat(model.deadLetterIds).as("seed %d", seed).containsAll(model.listIds());
    }
  }

  @Test
  void streamGetsEveryRecordThatFollowsTheObservationOfItsCreation() {
    for (int seed = 0; seed < 1000; seed++) {
      Model model = new Model();
      Random random = new Random(seed);
      model.runSeed(seed, /* hasPausedOwners= */ true);
      ModelMember owner = new ModelMember(model.log, model.group);
      model.recreateStream();
      model.observeLogEnd(owner);
      int earlierCount = model.listIds().size();
      model.log.append(random.nextInt(1, 20));

      model.deliverAll();

      assertThat(model.streams.getLast().appliedIds)
          .as("seed %d", seed)
          .containsAll(model.listIds().stream().skip(earlierCount).toList());
    }
  }

  @Test
  void everyRecordReachesOneStreamIfOwnersStopCleanly() {
    for (int seed = 0; seed < 1000; seed++) {
      Model model = new Model();

      List<Integer> appliedIds = model.runSeed(seed, /* hasPausedOwners= */ false);

      assertThat(appliedIds).as("seed %d", seed).isEqualTo(model.listIds());
      assertThat(model.deadLetterIds).as("seed %d", seed).isEmpty();
    }
  }
}
