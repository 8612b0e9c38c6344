package dev.pawl.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoterPlannerTest {
  /** Each letter of {@code zones} is the zone of one node. */
  @ParameterizedTest
  @CsvSource({"aaabc, 3", "aaaabc, 3", "aabbc, 5", "aaabbc, 5", "aaabbcc, 6", "aaabcd, 5"})
  void majorityOfTheCatalogSurvivesEachZone(String zones, int expectedCount) {
    List<Candidate> nodes =
        IntStream.rangeClosed(1, zones.length())
            .mapToObj(
                id ->
                    new Candidate(
                        id, zones.substring(id - 1, id), Candidate.Availability.AVAILABLE))
            .toList();

    List<Integer> voterIds = VoterPlanner.planVoters(nodes, List.of(1, 2, 3));

    assertThat(voterIds).hasSize(expectedCount);
    for (int voterId : voterIds) {
      assertThat(voterIds)
          .filteredOn(id -> zones.charAt(id - 1) != zones.charAt(voterId - 1))
          .hasSizeGreaterThan(expectedCount / 2);
    }
  }
}
