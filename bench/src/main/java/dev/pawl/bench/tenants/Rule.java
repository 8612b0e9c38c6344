package dev.pawl.bench.tenants;

import static dev.pawl.bench.tenants.Language.GO;
import static dev.pawl.bench.tenants.Language.JAVASCRIPT;
import static dev.pawl.bench.tenants.Language.RUST;
import static dev.pawl.bench.tenants.RuleSet.NEVER_PROFILED;
import static dev.pawl.bench.tenants.RuleSet.PROFILED;

import dev.pawl.bench.tenants.ReportWriter.Section;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A rule, of which each tenant has its own variant. Its source is a resource of this package. */
public enum Rule {
  GEOFENCES(JAVASCRIPT, PROFILED),
  SPEEDING(JAVASCRIPT, PROFILED, Section.ROAD),
  ROUTE_ADHERENCE(JAVASCRIPT, NEVER_PROFILED),
  FUEL_THEFT(JAVASCRIPT, PROFILED),
  HOURS_OF_SERVICE(JAVASCRIPT, PROFILED),
  TIRE_PRESSURE(JAVASCRIPT, NEVER_PROFILED, Section.TIRES),
  FAULT_CODES(JAVASCRIPT, PROFILED, Section.FAULTS),
  TRIP_LOG(JAVASCRIPT, PROFILED),
  DISPATCH_NOTES(JAVASCRIPT, NEVER_PROFILED, Section.NOTE),
  DRIVER_SCORE(JAVASCRIPT, PROFILED, Section.MOTION),
  COLD_CHAIN(JAVASCRIPT, PROFILED, Section.CARGO),
  USAGE_BILLING(JAVASCRIPT, NEVER_PROFILED, Section.ROAD),
  BATTERY_HEALTH(RUST, PROFILED),
  IDLING(RUST, PROFILED),
  COLLISION_RISK(RUST, NEVER_PROFILED, Section.MOTION),
  SERVICE_PLAN(RUST, PROFILED, Section.FAULTS),
  HEAT_MAP(RUST, PROFILED),
  TOLLS(RUST, NEVER_PROFILED, Section.ROAD),
  STOPS(GO, PROFILED, Section.ROAD);

  private final Language language;
  private final RuleSet ruleSet;
  private final int sectionMask;

  Rule(Language language, RuleSet ruleSet, Section... sections) {
    this.language = language;
    this.ruleSet = ruleSet;
    sectionMask = Arrays.stream(sections).mapToInt(Section::getMask).sum();
  }

  /** Returns the rules of {@code language} and {@code ruleSet}, where null stands for any. */
  public static List<Rule> select(@Nullable Language language, @Nullable RuleSet ruleSet) {
    return Arrays.stream(values())
        .filter(rule -> language == null || rule.language == language)
        .filter(rule -> ruleSet == null || rule.ruleSet == ruleSet)
        .toList();
  }

  public Language getLanguage() {
    return language;
  }

  /** Returns the optional sections of a report that the rule needs. */
  public int getSectionMask() {
    return sectionMask;
  }

  String getSourcePath() {
    return ruleSet + "/" + this + "." + language.extension;
  }

  /** Returns the file that a tenant's module is derived from. */
  String getTemplatePath() {
    return language == JAVASCRIPT ? getSourcePath() : ruleSet + "/" + this + ".wasm";
  }

  /** Returns the name of its files. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
