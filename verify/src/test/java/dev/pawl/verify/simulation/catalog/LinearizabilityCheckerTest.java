package dev.pawl.verify.simulation.catalog;

import static dev.pawl.verify.simulation.catalog.LinearizabilityChecker.findUntrueAnswer;
import static dev.pawl.verify.simulation.catalog.TenantModel.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.verify.simulation.catalog.Command.Result;
import java.util.List;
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
