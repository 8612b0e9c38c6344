package dev.pawl.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The rules of versions and layouts of release 0.2.0, for a module that drops and merges no
 * version.
 */
final class InferredVersionModel {
  /** A script of {@link ScriptedGuests}, which either appends to the state, traps or only logs. */
  record Binary(String script, boolean exportsUpgrade) {
    /** Returns what a callback appends, or null if it traps. */
    String computeSuffix(String previousVersion, String input) {
      String[] words = script.split(" ", -1);
      return switch (words[0]) {
        case "append" -> words[1].replace("$previous", previousVersion) + input;
        case "log" -> "";
        default -> null;
      };
    }
  }

  /** A state, with the layout that it really has. */
  record State(String text, int layout) {}

  /** {@code forcedByLayout} has the forced rollback that takes each withdrawn layout. */
  private record Deployed(
      Binary binary, NavigableSet<Integer> lineage, Map<Integer, Integer> forcedByLayout) {}

  private final List<Deployed> versions = new ArrayList<>();

  int getCurrentNumber() {
    return versions.size();
  }

  Binary getBinary(int number) {
    return versions.get(number - 1).binary();
  }

  int getLayout(int number) {
    return versions.get(number - 1).lineage().last();
  }

  /** Returns the layouts up to the one that {@code binary} would have as the next version. */
  NavigableSet<Integer> computeLineage(Binary binary) {
    for (Deployed version : versions) {
      if (version.binary().equals(binary)) {
        return version.lineage();
      }
    }
    NavigableSet<Integer> lineage =
        new TreeSet<>(versions.isEmpty() ? Set.of(1) : versions.getLast().lineage());
    if (binary.exportsUpgrade()) {
      lineage.add(versions.size() + 1);
    }
    return lineage;
  }

  void addVersion(Binary binary, boolean isForced) {
    int number = versions.size() + 1;
    NavigableSet<Integer> lineage = computeLineage(binary);
    Map<Integer, Integer> forcedByLayout =
        new HashMap<>(versions.isEmpty() ? Map.of() : versions.getLast().forcedByLayout());
    forcedByLayout.keySet().removeAll(lineage);
    for (int layout = lineage.last() + 1; isForced && layout < number; layout++) {
      forcedByLayout.putIfAbsent(layout, number);
    }
    versions.add(new Deployed(binary, lineage, forcedByLayout));
  }

  /** Returns the last version of {@code layout} up to {@code maxNumber}. */
  int findLastVersion(int layout, int maxNumber) {
    return IntStream.rangeClosed(1, maxNumber)
        .filter(number -> getLayout(number) == layout)
        .max()
        .orElseThrow();
  }

  /** Returns the state after a read of a key that runs version {@code targetNumber}. */
  State convertState(State state, int targetNumber) {

    Deployed target = versions.get(targetNumber - 1);
    Integer forcedNumber = target.forcedByLayout().get(state.layout());
    if (state.text().isEmpty()) {
      return new State("", getLayout(targetNumber));
    } else if (forcedNumber != null) {
      return convertState(new State(state.text(), getLayout(forcedNumber)), targetNumber);
    }
    State result = state;
    for (int layout : target.lineage().tailSet(state.layout(), false)) {

      String suffix =
          getBinary(layout).computeSuffix("v" + findLastVersion(result.layout(), layout), "");
      if (suffix != null) {
        result = new State(result.text() + suffix, layout);
      }
    }
    return result;
  }
}
