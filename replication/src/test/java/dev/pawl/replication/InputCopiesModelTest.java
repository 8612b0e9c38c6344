package dev.pawl.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pawl.replication.InputCopiesModel.Inputs;
import dev.pawl.replication.InputCopiesModel.Result;
import dev.pawl.replication.InputCopiesModel.Rules;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class InputCopiesModelTest {
  @Test
  void omittingOnlyCommittedInputsKeepsTheRule() {
    Result result = new InputCopiesModel(new Rules(Inputs.NONE, false, true)).checkAllStates();

    assertThat(result.counterexample()).isEmpty();
    assertThat(result.stateCount()).isGreaterThan(10_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "FRAGMENT"})
  void reducingUncommittedInputsLosesThemWithNoLostDisk(Inputs reducedInputs) {
    Result result = new InputCopiesModel(new Rules(reducedInputs, true, true)).checkAllStates();

    assertThat(result.counterexample())
        .anyMatch(step -> step.startsWith("elect"))
        .noneMatch(step -> step.startsWith("lose disk"));
  }

  @Test
  void snapshotThatDropsHistoryBreaksTheRule() {
    Result result = new InputCopiesModel(new Rules(Inputs.NONE, false, false)).checkAllStates();

    assertThat(result.counterexample()).last().asString().startsWith("snapshot");
  }
}
