package dev.pawl.verify.simulation.catalog;

import static dev.pawl.verify.simulation.catalog.LinearizabilityChecker.findUntrueAnswer;
import static dev.pawl.verify.simulation.catalog.TenantModel.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pawl.verify.simulation.catalog.Command.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LinearizabilityCheckerTest {
  private static final String DONE = "done";
  private static final String UNKNOWN = null;

  @Test
  void overlappingCallsMayApplyInEitherOrder() {
    assertThat(findUntrueAnswer(List.of(create(0, 10), read(1, 2, Command.NOT_FOUND)))).isNull();
    assertThat(findUntrueAnswer(List.of(create(0, 10), read(1, 2, DONE)))).isNull();
  }

  @Test
  void readAfterASuccessMustSeeIt() {
    CompletedCall stale = read(4, 5, DONE);
    assertThat(findUntrueAnswer(List.of(create(0, 1), remove(2, 3, DONE), stale))).isSameAs(stale);
  }

  @Test
  void unknownCallMayApplyLateOrNever() {
    CompletedCall unknown = remove(2, 3, UNKNOWN);
    assertThat(findUntrueAnswer(List.of(create(0, 1), unknown, read(4, 5, DONE)))).isNull();
    assertThat(
            findUntrueAnswer(
                List.of(create(0, 1), unknown, read(4, 5, DONE), read(6, 7, Command.NOT_FOUND))))
        .isNull();
  }

  @Test
  void answeredRemovalMustNotApplyAgain() {
    CompletedCall lost = read(6, 7, Command.NOT_FOUND);
    assertThat(findUntrueAnswer(List.of(create(0, 1), remove(2, 3, DONE), create(4, 5), lost)))
        .isSameAs(lost);
  }

  @Test
  void unknownRemovalMustNotHitANamesake() {
    CompletedCall lost = read(8, 9, Command.NOT_FOUND);
    assertThat(
            findUntrueAnswer(
                List.of(
                    create(0, 1), remove(2, 3, UNKNOWN), remove(4, 5, DONE), create(6, 7), lost)))
        .isSameAs(lost);
  }

  /** A depth-first search tries every subset of the puts before it revises the removal. */
  @Test
  void findsAnEarlyUnknownCallBehindManyIrrelevantOnes() {
    List<CompletedCall> calls = createUnknownPuts(20);
    calls.addAll(List.of(create(0, 1), put("/old/", 2, DONE), remove(4, 5, UNKNOWN), create(6, 7)));
    Command readOld = new Command("read", "/old/", state -> new Result(state, DONE));
    calls.add(new CompletedCall(readOld, 200, 201, Command.NOT_FOUND));

    assertThat(findUntrueAnswer(calls)).isNull();
  }

  @Test
  void searchThatReachesItsLimitThrows() {
    List<CompletedCall> calls = createUnknownPuts(2);
    CompletedCall untrue = read(200, 201, Command.NOT_FOUND);
    calls.addAll(List.of(create(0, 1), untrue));

    assertThatThrownBy(() -> findUntrueAnswer(calls))
        .isInstanceOfSatisfying(
            LinearizabilityChecker.SearchLimitException.class,
            limit -> assertThat(limit.getUnexplainedCall()).isSameAs(untrue));
  }

  private static List<CompletedCall> createUnknownPuts(long start) {
    return IntStream.range(0, 40)
        .mapToObj(index -> put("/" + index + "/", start + 2L * index, UNKNOWN))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static CompletedCall put(String path, long start, String answer) {
    Command command =
        new Command("put", ROOT, state -> new Result(state.put(path, "", start), DONE));
    return new CompletedCall(command, start, start + 1, answer);
  }

  private static CompletedCall create(long start, long end) {
    Command command =
        new Command("create", null, state -> new Result(state.put(ROOT, "", start), DONE));
    return new CompletedCall(command, start, end, DONE);
  }

  private static CompletedCall remove(long start, long end, String answer) {
    Command command = new Command("remove", ROOT, state -> new Result(state.remove(ROOT), DONE));
    return new CompletedCall(command, start, end, answer);
  }

  private static CompletedCall read(long start, long end, String answer) {
    return new CompletedCall(
        new Command("read", ROOT, state -> new Result(state, DONE)), start, end, answer);
  }
}
