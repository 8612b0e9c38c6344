package dev.pawl.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;

import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

class ExpectedFailureTest {
  @ParameterizedTest
  @ValueSource(strings = {"failAssertion", "failWithExpectedMessage", "returnWithTimingDependence"})
  void passesIfTheBodyFailsAnAssertion(String methodName) {
    TestExecutionSummary summary = runFixture(methodName);
    assertThat(summary.getFailures()).isEmpty();
    assertThat(summary.getTestsSucceededCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "returnNormally, 'returnNormally passed; if bug area/01 is fixed'",
    "throwIoException, java.io.IOException",
    "throwOtherError, java.lang.StackOverflowError",
    "failWithOtherMessage, precondition",
    "failInSetUp, setUp",
    "failInTearDown, tearDown",
    "failForOneArgument(int), failForOneArgument passed"
  })
  void failsOnAnyOtherResult(String methodName, String expectedText) {
    assertThat(runFixture(methodName).getFailures())
        .singleElement()
        .extracting(TestExecutionSummary.Failure::getException)
        .asString()
        .contains(expectedText);
  }

  private static TestExecutionSummary runFixture(String methodName) {
    SummaryGeneratingListener listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(selectMethod(Fixture.class.getName() + "#" + methodName))
                .build(),
            listener);
    return listener.getSummary();
  }

  /** Surefire does not discover a static nested class, so only {@link #runFixture} runs it. */
  static class Fixture {
    @BeforeEach
    void setUp(TestInfo test) {
      assertThat(test.getDisplayName()).as("setUp").doesNotContain("failInSetUp");
    }

    @AfterEach
    void tearDown(TestInfo test) {
      assertThat(test.getDisplayName()).as("tearDown").doesNotContain("failInTearDown");
    }

    @Test
    @ExpectedFailure("area/01")
    void failAssertion() {
      throw new AssertionError();
    }

    @Test
    @ExpectedFailure(value = "area/01", message = "row count")
    void failWithExpectedMessage() {
      throw new AssertionError("the row count is 2");
    }

    @Test
    @ExpectedFailure(value = "area/01", message = "row count")
    void failWithOtherMessage() {
      throw new AssertionError("precondition");
    }

    @Test
    @ExpectedFailure("area/01")
    void returnNormally() {}

    @Test
    @ExpectedFailure(value = "area/01", dependsOnTiming = true)
    void returnWithTimingDependence() {}

    @Test
    @ExpectedFailure("area/01")
    void throwIoException() throws IOException {
      throw new IOException(new AssertionError());
    }

    @Test
    @ExpectedFailure("area/01")
    void throwOtherError() {
      throw new StackOverflowError();
    }

    @Test
    @ExpectedFailure("area/01")
    void failInSetUp() {
      throw new AssertionError();
    }

    @Test
    @ExpectedFailure("area/01")
    void failInTearDown() {
      throw new AssertionError();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    @ExpectedFailure("area/01")
    void failForOneArgument(int value) {
      assertThat(value).isEqualTo(1);
    }
  }
}
