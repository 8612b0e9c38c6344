package dev.pawl.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.control.placement.Candidate.Availability;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  private static final int LOOP_COUNT = 4;

  @Property(tries = 60, seed = "1")
  void newLayoutIsBalancedAndSpansZones(
      @ForAll @IntRange(min = 1, max = 110) int nodesPerZone,
      @ForAll @IntRange(min = 1, max = 4) int zoneCount,
      @ForAll @IntRange(min = 1, max = 600) int partitionCount) {
    List<Candidate> nodes = createNodes(nodesPerZone * zoneCount, zoneCount);

    List<List<Integer>> layout = LeaderPlanner.planNewCluster(nodes, partitionCount, LOOP_COUNT);

    assertThat(layout).hasSize(partitionCount);
    for (List<Integer> nodeIds : layout) {
      assertThat(nodeIds).doesNotHaveDuplicates().hasSize(Math.min(3, nodes.size()));
      assertThat(nodeIds.stream().map(id -> id % zoneCount).distinct())
          .hasSize(Math.min(3, zoneCount));
    }
    assertThat(getSpread(nodes, id -> countReplicas(layout, id))).isLessThanOrEqualTo(1);
    assertThat(getSpread(nodes, id -> countLeaders(layout, id))).isLessThanOrEqualTo(2);
    assertThat(ReplicaPlanner.planReplicas(nodes, layout, LOOP_COUNT)).isEqualTo(layout);
  }

  @ParameterizedTest
  @CsvSource({"15, 1, 240", "30, 3, 240", "60, 3, 240", "60, 1, 1200", "300, 10, 2400"})
  void scatterWidthIsAboutEightAndLoopsAreBalanced(
      int nodeCount, int zoneCount, int partitionCount) {
    List<Candidate> nodes = createNodes(nodeCount, zoneCount);

    List<List<Integer>> layout = LeaderPlanner.planNewCluster(nodes, partitionCount, LOOP_COUNT);

    for (Candidate node : nodes) {
      long peerCount =
          layout.stream()
                  .filter(ids -> ids.contains(node.id()))
                  .flatMap(List::stream)
                  .distinct()
                  .count()
              - 1;
      assertThat(peerCount).isBetween(6L, 11L);
    }
    List<List<Integer>> firstLoop =
        IntStream.range(0, partitionCount / 3).mapToObj(index -> layout.get(3 * index)).toList();
    assertThat(getSpread(nodes, id -> countReplicas(firstLoop, id))).isLessThanOrEqualTo(4);
    assertThat(getSpread(nodes, id -> countLeaders(firstLoop, id))).isLessThanOrEqualTo(2);
  }

  @Test
  void growthAndShrinkageMoveOnlyWhatTheyMust() {
    List<List<Integer>> six = LeaderPlanner.planNewCluster(createNodes(6, 3), 240, LOOP_COUNT);

    List<List<Integer>> twelve = ReplicaPlanner.planReplicas(createNodes(12, 3), six, LOOP_COUNT);
    List<List<Integer>> sixAgain =
        ReplicaPlanner.planReplicas(
            change(createNodes(12, 3), id -> id > 6, Availability.DEAD), twelve, LOOP_COUNT);

    assertThat(countMoves(six, twelve)).isEqualTo(360);
    assertThat(countMoves(twelve, sixAgain)).isEqualTo(360);
    assertThat(getSpread(createNodes(12, 3), id -> countReplicas(twelve, id))).isZero();
    assertThat(getSpread(createNodes(6, 3), id -> countReplicas(sixAgain, id))).isZero();
  }

  @Property(tries = 40, seed = "2")
  void whileANodeIsSuspectOnlyEvictedReplicasMove(
      @ForAll @IntRange(min = 5, max = 80) int nodeCount) {
    List<Candidate> nodes = createNodes(nodeCount, 1);
    List<List<Integer>> before = LeaderPlanner.planNewCluster(nodes, 240, LOOP_COUNT);
    nodes =
        change(
            change(nodes, id -> id == 1, Availability.DEAD), id -> id == 2, Availability.SUSPECT);

    List<List<Integer>> after = ReplicaPlanner.planReplicas(nodes, before, LOOP_COUNT);

    assertThat(countReplicas(after, 1)).isZero();
    assertThat(countReplicas(after, 2)).isEqualTo(countReplicas(before, 2));
    assertThat(countMoves(before, after)).isEqualTo(countReplicas(before, 1));
  }

  @Test
  void deadNodeKeepsTheReplicasThatNoOtherCanTake() {
    List<List<Integer>> layout = LeaderPlanner.planNewCluster(createNodes(3, 1), 12, LOOP_COUNT);

    assertThat(
            ReplicaPlanner.planReplicas(
                change(createNodes(3, 1), id -> id == 2, Availability.DEAD), layout, LOOP_COUNT))
        .isEqualTo(layout);
  }

  @Test
  void onlySpareNodeReplacesADeadNodeBeforeADrainingOne() {
    List<Candidate> nodes =
        change(
            change(createNodes(4, 1), id -> id == 1, Availability.DRAINING),
            id -> id == 3,
            Availability.DEAD);

    assertThat(ReplicaPlanner.planReplicas(nodes, List.of(List.of(1, 2, 3)), LOOP_COUNT))
        .containsExactly(List.of(1, 2, 4));
  }

  @Test
  void leadersAreBalancedByLoadAndThenStay() {
    List<List<Integer>> layout = LeaderPlanner.planNewCluster(createNodes(6, 1), 240, LOOP_COUNT);
    IntToDoubleFunction load = partition -> layout.get(partition - 1).getFirst() == 1 ? 10 : 1;
    LeaderPlanner planner = new LeaderPlanner(layout, load, LOOP_COUNT);
    assertThat(planner.getImbalance()).isGreaterThan(3);

    List<List<Integer>> balanced = planner.balanceLeaders();

    assertThat(planner.getImbalance()).isLessThan(1.15);
    assertThat(countMoves(layout, balanced)).isZero();
    assertThat(new LeaderPlanner(balanced, load, LOOP_COUNT).balanceLeaders()).isEqualTo(balanced);
  }

  @Test
  void nodeThatWillReceiveEveryRepairStopsLeading() {
    List<List<Integer>> layout = LeaderPlanner.planNewCluster(createNodes(6, 3), 240, LOOP_COUNT);
    RepairForecast forecast =
        RepairForecast.compute(
            change(createNodes(6, 3), id -> id == 1, Availability.SUSPECT), layout, LOOP_COUNT);
    assertThat(forecast.costFactorsByNode()).containsOnlyKeys(4);
    LeaderPlanner planner =
        new LeaderPlanner(
            layout.stream().map(nodeIds -> MovePlanner.subtract(nodeIds, List.of(1))).toList(),
            _ -> 1,
            LOOP_COUNT);
    planner.chargeReplicas(forecast.layout());
    planner.setCostFactors(forecast::getCostFactor);

    assertThat(planner.balanceLeaders()).noneMatch(nodeIds -> nodeIds.getFirst() == 4);
  }

  @Test
  void nodeWithTwiceTheReplicasLeadsAlmostNothing() {
    List<List<Integer>> layout = LeaderPlanner.planNewCluster(createNodes(5, 3), 240, LOOP_COUNT);
    assertThat(layout).allMatch(nodeIds -> nodeIds.contains(3));
    LeaderPlanner planner = new LeaderPlanner(layout, _ -> 1, LOOP_COUNT);
    planner.chargeReplicas(layout);

    assertThat(planner.balanceLeaders())
        .filteredOn(nodeIds -> nodeIds.getFirst() == 3)
        .hasSizeLessThan(5);
  }

  @Test
  void catalogVotersFollowTheNodes() {
    List<Integer> firstFive = List.of(1, 2, 3, 4, 5);
    List<Integer> firstSix = List.of(1, 2, 3, 4, 5, 6);
    assertThat(VoterPlanner.planVoters(createNodes(5, 1), List.of())).isEqualTo(firstFive);
    assertThat(VoterPlanner.planVoters(createNodes(4, 1), List.of())).containsExactly(1, 2, 3);
    assertThat(
            VoterPlanner.planVoters(
                change(createNodes(7, 1), id -> id == 2, Availability.SUSPECT), firstSix))
        .isEqualTo(firstSix);
    assertThat(
            VoterPlanner.planVoters(
                change(createNodes(7, 1), id -> id == 2, Availability.DEAD), firstSix))
        .containsExactly(1, 3, 4, 5, 6, 7);
    assertThat(
            VoterPlanner.planVoters(
                change(createNodes(6, 1), id -> id == 2, Availability.DEAD), firstSix))
        .containsExactly(1, 3, 4, 5, 6);
    assertThat(
            VoterPlanner.planVoters(
                change(createNodes(5, 1), id -> id == 2, Availability.DEAD), firstFive))
        .containsExactly(1, 3, 4);
    assertThat(
            VoterPlanner.planVoters(
                change(createNodes(3, 1), id -> id == 2, Availability.DEAD), List.of(1, 2, 3)))
        .containsExactly(1, 3, 2);
    List<Candidate> tenPerZone =
        IntStream.range(0, 50)
            .mapToObj(index -> new Candidate(index + 1, "z" + index / 10, Availability.AVAILABLE))
            .toList();
    assertThat(VoterPlanner.planVoters(tenPerZone, List.of()))
        .containsExactly(1, 11, 21, 31, 41, 2);
  }

  @ParameterizedTest
  @CsvSource({"aabbcc, 6", "aaabbc, 5", "aaaaabbc, 5", "aaabbb, 5", "aaaabc, 3", "aaaaaa, 6"})
  void catalogHasNoSixthVoterThatWouldMakeTheLossOfItsZoneFatal(String zones, int expectedCount) {
    assertThat(VoterPlanner.planVoters(createNodes(zones), List.of())).hasSize(expectedCount);
  }

  /** Compares the planner with a search of all sets of voters, for every layout of four zones. */
  @ParameterizedTest
  @CsvSource({"5", "6", "7"})
  void catalogHasTheMostVotersThatSurviveTheLossOfEachZone(int nodeCount) {
    for (int layout = 0; layout < 1 << (2 * nodeCount); layout++) {
      String zones = Integer.toString(layout + (1 << (2 * nodeCount)), 4).substring(1);
      int expectedCount =
          IntStream.range(1, 1 << nodeCount)
              .filter(mask -> List.of(3, 5, 6).contains(Integer.bitCount(mask)))
              .filter(mask -> survivesEachZoneLoss(zones, mask))
              .map(Integer::bitCount)
              .max()
              .orElse(0);
      List<Integer> voterIds = VoterPlanner.planVoters(createNodes(zones), List.of());

      if (expectedCount == 0) {
        assertThat(voterIds).as(zones).hasSizeBetween(5, 6);
      } else {
        assertThat(voterIds).as(zones).hasSize(expectedCount);
        int voterMask = voterIds.stream().mapToInt(id -> 1 << (id - 1)).sum();
        assertThat(survivesEachZoneLoss(zones, voterMask)).as(zones).isTrue();
      }
    }
  }

  private static boolean survivesEachZoneLoss(String zones, int voterMask) {
    int[] countsByZone = new int[4];
    for (int index = 0; index < zones.length(); index++) {
      countsByZone[zones.charAt(index) - '0'] += (voterMask >> index) & 1;
    }
    return IntStream.of(countsByZone).allMatch(count -> 2 * count < Integer.bitCount(voterMask));
  }

  /** Each character of {@code zones} is the zone of one node. */
  private static List<Candidate> createNodes(String zones) {
    return IntStream.range(0, zones.length())
        .mapToObj(
            index ->
                new Candidate(index + 1, zones.substring(index, index + 1), Availability.AVAILABLE))
        .toList();
  }

  /** With one zone, the nodes have none. */
  private static List<Candidate> createNodes(int nodeCount, int zoneCount) {
    return IntStream.rangeClosed(1, nodeCount)
        .mapToObj(
            id ->
                new Candidate(
                    id, zoneCount == 1 ? "" : "z" + id % zoneCount, Availability.AVAILABLE))
        .toList();
  }

  private static List<Candidate> change(
      List<Candidate> nodes, IntPredicate isChanged, Availability availability) {
    return nodes.stream()
        .map(
            node ->
                isChanged.test(node.id())
                    ? new Candidate(node.id(), node.zone(), availability)
                    : node)
        .toList();
  }

  private static int getSpread(List<Candidate> nodes, ToIntFunction<Integer> countOfNode) {
    IntSummaryStatistics counts =
        nodes.stream().map(Candidate::id).mapToInt(countOfNode).summaryStatistics();
    return counts.getMax() - counts.getMin();
  }

  private static int countReplicas(List<List<Integer>> layout, int nodeId) {
    return (int) layout.stream().filter(nodeIds -> nodeIds.contains(nodeId)).count();
  }

  private static int countLeaders(List<List<Integer>> layout, int nodeId) {
    return (int) layout.stream().filter(nodeIds -> nodeIds.getFirst() == nodeId).count();
  }

  private static int countMoves(List<List<Integer>> before, List<List<Integer>> after) {
    return IntStream.range(0, before.size())
        .map(
            index ->
                (int)
                    after.get(index).stream().filter(id -> !before.get(index).contains(id)).count())
        .sum();
  }
}
