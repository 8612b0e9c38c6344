package dev.pawl.peer;

import java.util.List;

/** The systems that are compared. */
@SuppressWarnings("ImmutableEnumChecker")
enum SystemKind {
  PAWL("Pawl, fsync"),
  PAWL_ALL_PARTITIONS("Pawl, fsync, every producer to every partition"),
  FASTEST("Kafka Streams, no fsync", "fastest"),
  FSYNC("Kafka Streams, fsync", "fastest", "fsync"),
  SAME_JOB("Kafka Streams, fsync, standby, p99 250 ms", "fastest", "fsync", "same-job");

  private final String label;
  private final List<String> settingNames;

  SystemKind(String label, String... settingNames) {
    this.label = label;
    this.settingNames = List.of(settingNames);
  }

  String getLabel() {
    return label;
  }

  /** Returns the names of its properties files, of which later ones override earlier ones. */
  List<String> getSettingNames() {
    return settingNames;
  }

  boolean isPawl() {
    return settingNames.isEmpty();
  }

  /** Returns whether its rate and its latency come from one run, within a latency limit. */
  boolean hasLatencyLimit() {
    return isPawl() || this == SAME_JOB;
  }
}
