package dev.pawl.bench.tenants;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The options that only the {@code tenants} workload has.
 *
 * @param tenantCount or null for a count that suits the keys
 * @param language or null for all
 * @param ruleSet or null for both
 */
public record TenantsOptions(
    @Nullable Integer tenantCount, @Nullable Language language, @Nullable RuleSet ruleSet) {
  public static final TenantsOptions DEFAULT = new TenantsOptions(null, null, null);

  public TenantsOptions {
    if (Rule.select(language, ruleSet).isEmpty()) {
      throw new IllegalArgumentException("no rule in %s is %s".formatted(language, ruleSet));
    }
  }

  List<Rule> listRules() {
    return Rule.select(language, ruleSet);
  }
}
