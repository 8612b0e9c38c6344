package dev.pawl.sandbox.tier;

/** What a {@link TieredRuntime} counts. */
public enum TierEvent {
  CALLBACKS("Callbacks that ran to their end as machine code"),
  FALLBACKS("Callbacks that started as machine code, and ran again on the interpreter"),
  DEMOTED_CALLBACKS("Callbacks that were interpreted because their tenant's keep falling back"),
  COMPARISONS("Callbacks that ran on both tiers"),
  DIFFERENCES("Comparisons in which the machine code was wrong"),
  COMPILATIONS("Compilations that produced machine code"),
  REJECTIONS("Compilations that failed, or whose code the verifier rejected"),
  OVERSIZED_COMPILATIONS("Compilations that exceeded a limit of the compiler"),
  MEMORY_REFUSALS("Times that the native tier's memory, or a tenant's share of it, was full"),
  EVICTIONS("Idle modules whose machine code and cached image were freed");

  private final String description;

  TierEvent(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
