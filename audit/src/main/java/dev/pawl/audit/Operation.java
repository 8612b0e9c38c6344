package dev.pawl.audit;

import java.util.function.Function;

/**
 * A request to an object whose state is an {@code S}, with its answer.
 *
 * @param specification what the request does to a state, if it takes effect
 */
record Operation<S>(String request, Answer answer, Function<S, Effect<S>> specification) {
  record Effect<S>(S nextState, Object expectedResult) {}

  @Override
  public String toString() {
    return request + ": " + answer;
  }
}
