package dev.pawl.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.engine.log.EntryHeader;
import dev.pawl.engine.log.EntryWriter;
import dev.pawl.engine.log.RecordType;
import dev.pawl.protocol.BackupItem;
import dev.pawl.protocol.BackupItem.SavedInstance;
import dev.pawl.protocol.DeadLetter;
import dev.pawl.protocol.ErrorCode;
import dev.pawl.protocol.ModuleDefinition.Version;
import dev.pawl.protocol.PartitionRequest.BackupPage;
import dev.pawl.protocol.PartitionRequest.Instance;
import dev.pawl.protocol.PartitionRequest.PauseForwarding;
import dev.pawl.protocol.PartitionRequest.ReadCut;
import dev.pawl.protocol.PartitionRequest.Replay;
import dev.pawl.protocol.PartitionRequest.ReplayInstance;
import dev.pawl.protocol.PartitionRequest.ReplayStep;
import dev.pawl.protocol.PartitionRequest.ResubmitDeadLetter;
import dev.pawl.protocol.PartitionRequest.TakeCut;
import dev.pawl.protocol.frames.BackupItems;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Keys {@code hot} and {@code idle} start on version 1, and a read converts either. */
class VersionsTest {
  private final PartitionFixture fixture = new PartitionFixture(1 << 20);

  @BeforeEach
  void createInstances() {
    List.of("hot", "idle").forEach(key -> fixture.send(1, key, "append a"));
  }

  @Test
  void versionWithoutUpgradeLeavesFailedConversionBehindAndCounted() {
    deployUpgrade("append b; trap no");
    assertThat(readInstance("hot")).isEqualTo("a on 1");
    deployWithoutUpgrade();

    assertThat(List.of("hot", "idle")).map(this::readInstance).containsOnly("a on 1");
    assertThat(countLeftBehind()).isEqualTo(2);
    assertThat(fixture.listDeadLetters()).map(DeadLetter::key).containsExactly("hot", "idle");

    deployUpgrade("append $previous");
    assertThat(List.of("hot", "idle")).map(this::readInstance).containsOnly("av1 on 4");
    assertThat(countLeftBehind()).isZero();
  }

  @Test
  void idleInstanceConvertsFromTheSameVersionAsHotOne() {
    deployWithoutUpgrade();
    assertThat(readInstance("hot")).isEqualTo("a on 2");
    deployUpgrade("append $previous");

    assertThat(List.of("hot", "idle")).map(this::readInstance).containsOnly("av2 on 3");
  }

  @Test
  void rollbackReturnsIdleInstanceWithNoCallbackAndCountsConvertedOneAtOnce() {
    deployUpgrade("append b");
    readInstance("hot");
    rollBack(1, false);

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      assertThat(countLeftBehind()).isOne();
      fixture.flush();
      fixture.restart();
    }
    assertThat(readInstance("idle")).isEqualTo("a on 3");
    assertThat(readInstance("hot")).isEqualTo("ab on 2");
    assertThat(countLeftBehind()).isOne();
    assertThat(fixture.readOutputs()).isEmpty();
    Replay replay = fixture.call(new ReplayInstance(1, "m", "idle"));
    assertThat(replay.steps()).map(ReplayStep::callback).containsExactly("message");
    assertThat(replay.isMatch()).isTrue();
  }

  @Test
  void rollbackToVersionWithUpgradeDoesNotRepeatIt() {
    deployUpgrade("append b");
    readInstance("hot");
    deployWithoutUpgrade();
    readInstance("hot");
    rollBack(2, false);

    assertThat(List.of("hot", "idle")).map(this::readInstance).containsOnly("ab on 4");
  }

  @Test
  void idleInstanceOfWithdrawnLayoutDoesNotRunAReplacedBinary() {
    deployUpgrade("append b");
    deployWithoutUpgrade();
    List.of("hot", "idle").forEach(this::readInstance);
    rollBack(2, false);
    assertThat(readInstance("hot")).isEqualTo("ab on 4");
    rollBack(1, false);

    assertThat(List.of("hot", "idle")).map(this::readInstance).containsOnly("ab on 4");
    assertThat(countLeftBehind()).isEqualTo(2);
  }

  @Test
  void rollbackEndsTheCountOfFailedConversions() {
    deployUpgrade("trap no");
    readInstance("hot");
    rollBack(1, false);

    assertThat(countLeftBehind()).isZero();
    assertThat(readInstance("hot")).isEqualTo("a on 3");
  }

  @Test
  void returnToWithdrawnVersionConvertsEachStateOnce() {
    deployUpgrade("append $previous");
    readInstance("hot");
    rollBack(1, false);
    readInstance("idle");
    rollBack(2, false);

    assertThat(List.of("hot", "idle")).map(this::readInstance).containsOnly("av1 on 4");
    assertThat(countLeftBehind()).isZero();
  }

  @Test
  void afterRollbackOnlyAnUpgradeTakesConvertedInstance() {
    deployUpgrade("append b");
    readInstance("hot");
    rollBack(1, false);
    deployWithoutUpgrade();
    assertThat(readInstance("hot")).isEqualTo("ab on 2");
    deployUpgrade("append $previous");

    assertThat(readInstance("hot")).isEqualTo("abv2 on 5");
    assertThat(readInstance("idle")).isEqualTo("av4 on 5");
  }

  @Test
  void forcedRollbackPassesConvertedStateOnEvenAfterLaterDeploys() {
    deployUpgrade("append b");
    List.of("hot", "idle").forEach(this::readInstance);
    rollBack(1, true);
    assertThat(countLeftBehind()).isZero();
    assertThat(readInstance("hot")).isEqualTo("ab on 3");
    deployUpgrade("append $previous");

    assertThat(List.of("hot", "idle")).map(this::readInstance).containsOnly("abv3 on 4");
  }

  @Test
  void forcedRollbackDoesNotApplyToLaterConversions() {
    deployUpgrade("append b");
    rollBack(1, true);
    rollBack(2, false);
    readInstance("hot");
    rollBack(1, false);

    assertThat(readInstance("hot")).isEqualTo("ab on 4");
  }

  @Test
  void forcedRollbackDoesNotTakeFailedConversion() {
    deployUpgrade("trap no");
    readInstance("hot");
    deployUpgrade("append c");
    rollBack(2, true);

    assertThat(List.of("hot", "idle")).map(this::readInstance).containsOnly("a on 1");
    assertThat(countLeftBehind()).isEqualTo(2);
  }

  @Test
  void versionsNeedNotBeConsecutive() {
    fixture.changeCatalog(
        catalog -> catalog.addVersion(1, _ -> createVersion(7, "append $previous", 7)));
    fixture.changeCatalog(
        catalog -> catalog.addVersion(1, _ -> createVersion(20, "append $previous", 20)));

    assertThat(readInstance("idle")).isEqualTo("av1v7 on 20");
    assertThat(fixture.call(new ReplayInstance(1, "m", "idle")).isMatch()).isTrue();
  }

  @Test
  void instanceOfLostVersionIsCountedAndKeepsItsMessagesUntilAForcedRollbackTakesIt() {
    deployUpgrade("append b");
    readInstance("hot");
    fixture.changeCatalog(catalog -> catalog.loseCurrentVersion(1));

    assertThat(fixture.send(1, "hot", "append c")).isEqualTo("APPLIED");
    assertThat(fixture.listDeadLetters().getFirst().reason()).contains("lost module version 2");
    assertThat(countLeftBehind()).isOne();

    fixture.changeCatalog(
        catalog -> catalog.addVersion(1, _ -> createVersion(9, "append $previous", 9)));
    assertThat(readInstance("hot")).isEqualTo("ab on 2");
    assertThat(countLeftBehind()).isOne();

    rollBack(9, true);
    assertThat(List.of("hot", "idle"))
        .map(this::readInstance)
        .containsExactly("ab on 10", "av1 on 10");
    assertThat(countLeftBehind()).isZero();
  }

  @Test
  void instanceOfALostConfigurationChangeAppliesMessages() {
    fixture.changeCatalog(
        catalog -> catalog.addVersion(1, number -> createVersion(number, "log same", 1)));
    fixture.send(1, "hot", "append b");
    assertThat(readInstance("hot")).isEqualTo("ab on 2");
    fixture.changeCatalog(catalog -> catalog.loseCurrentVersion(1));
    fixture.changeCatalog(catalog -> catalog.addVersion(1, _ -> createVersion(9, "log same", 1)));

    assertThat(fixture.send(1, "hot", "append c")).isEqualTo("APPLIED");

    assertThat(fixture.getState("hot")).as("state after the loss").isEqualTo("abc");
  }

  @Test
  void backupSavesAnInstanceOfALostConfigurationChangeUnderARetainedVersion() {
    fixture.changeCatalog(
        catalog -> catalog.addVersion(1, number -> createVersion(number, "log same", 1)));
    fixture.send(1, "hot", "append b");
    fixture.changeCatalog(catalog -> catalog.loseCurrentVersion(1));

    long cutRequestId = fixture.submitCall(new TakeCut(7, fixture.call(new PauseForwarding(7))));
    fixture.runTurns(5);
    fixture.flush();
    fixture.await(cutRequestId);
    List<BackupItem> items = new ArrayList<>();
    byte[] pageToken = new byte[0];
    do {
      BackupPage page = fixture.call(new ReadCut(7, pageToken));
      items.addAll(BackupItems.decodeAll(page.items()));
      pageToken = page.nextPageToken();
    } while (pageToken.length > 0);

    assertThat(items)
        .filteredOn(SavedInstance.class::isInstance)
        .map(item -> ((SavedInstance) item).version())
        .containsExactly(1, 1);
  }

  @Test
  void repeatedDeployTakesTheInstancesOfItsLostVersionUnchangedAfterARestart() {
    deployUpgrade("append b");
    assertThat(readInstance("hot")).isEqualTo("ab on 2");
    fixture.flush();
    fixture.changeCatalog(catalog -> catalog.loseCurrentVersion(1));
    fixture.restart();
    assertThat(countLeftBehind()).isOne();

    fixture.changeCatalog(catalog -> catalog.addVersion(1, _ -> createVersion(9, "append b", 9)));

    assertThat(countLeftBehind()).isZero();
    assertThat(List.of("hot", "idle")).map(this::readInstance).containsOnly("ab on 9");
  }

  @Test
  void malformedRecordIsNotReportedAsMalformedInput() {
    PartitionFixture follower = new PartitionFixture(1 << 20);
    EntryWriter entry = new EntryWriter();
    entry.open(new EntryHeader(0, 0, 0, 0));
    entry.writeIdAndEffects(RecordType.ADD_ROLLOUT_COUNTS, 1, new byte[] {-1});
    follower.replica.log.clear();
    follower.replica.log.add(entry.close());

    assertThatThrownBy(follower::restart)
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("ADD_ROLLOUT_COUNTS is malformed");
  }

  @Test
  void countsTheInstancesOfAStoreOfFormat1() throws IOException {
    PartitionFixture upgraded = openStoreOfFormat1();
    assertThat(upgraded.getUsage())
        .extracting("instanceCount", "deadLetterCount", "failedUpgradeCount")
        .containsExactly(3L, 2L, 1L);

    upgraded.flush();
    upgraded.catalog.addVersion(1, number -> createVersion(number, "emit upgraded", 1));
    upgraded.restart();
    assertThat(upgraded.getUsage().failedUpgradeCount()).isOne();
    assertThat(List.of("idle", "failed", "converted"))
        .map(key -> upgraded.getInstance(key).moduleVersion())
        .containsExactly(3, 3, 2);
  }

  @Test
  void timerDeadLetterOfFormat1DoesNotFireAfterAReset() throws IOException {
    PartitionFixture kept = openStoreOfFormat1();
    PartitionFixture reset = openStoreOfFormat1();
    reset.changeCatalog(catalog -> catalog.resetModule(1, 3));
    var request = new ResubmitDeadLetter(1, kept.listDeadLetters().getFirst().sequence(), false);

    assertThat(kept.getError(request)).isEqualTo(ErrorCode.CALLBACK_TRAPPED);
    assertThat(reset.getError(request)).isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  /**
   * Release 0.1.0 stored these rows, one key and value per line. A timer had trapped, and then
   * version 2 had converted one instance, trapped on a second, and not met a third.
   */
  private static PartitionFixture openStoreOfFormat1() throws IOException {
    PartitionFixture upgraded = new PartitionFixture(1 << 20);
    upgraded.replica.log.clear();
    try (InputStream rows = VersionsTest.class.getResourceAsStream("format-1-rows.base64")) {
      Base64.Decoder decoder = Base64.getDecoder();
      new String(rows.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .map(line -> line.split(" ", -1))
          .forEach(row -> upgraded.replica.put(decoder.decode(row[0]), decoder.decode(row[1])));
    }
    upgraded.catalog.replaceModule(1, "write 2 b");
    upgraded.restart();
    return upgraded;
  }

  private void deployUpgrade(String script) {
    fixture.changeCatalog(catalog -> catalog.replaceModule(1, script));
  }

  /** The script would show if the version's missing {@code on_upgrade} were called. */
  private void deployWithoutUpgrade() {
    int layout = fixture.catalog.findStream(1).modules().getFirst().getCurrentVersion().layout();
    fixture.changeCatalog(
        catalog ->
            catalog.addVersion(1, number -> createVersion(number, "append " + number, layout)));
  }

  private void rollBack(int targetNumber, boolean isForced) {
    Version target = fixture.catalog.findStream(1).modules().getFirst().getVersion(targetNumber);
    fixture.changeCatalog(
        catalog ->
            catalog.addVersion(
                1,
                number ->
                    new Version(
                        number,
                        target.sha256(),
                        0,
                        0,
                        target.layout(),
                        0,
                        0,
                        targetNumber,
                        isForced)));
  }

  private static Version createVersion(int number, String script, int layout) {
    return new Version(number, script, 0, 0, layout, 0, 0, 0, false);
  }

  private String readInstance(String key) {
    Instance instance = fixture.getInstance(key);
    return new String(instance.state(), StandardCharsets.UTF_8) + " on " + instance.moduleVersion();
  }

  private long countLeftBehind() {
    return fixture.getUsage().failedUpgradeCount();
  }
}
