package dev.pawl.protocol.values;

/**
 * Identifies one administrative change, in all of its attempts. The leader of the group that will
 * apply the change issues it, so it depends on no clock.
 *
 * @param nonce random; the group remembers the first result under it
 * @param position the group's progress when the change began. The group refuses the change once it
 *     has forgotten a result from after that
 * @param lastStreamId the catalog's highest stream id at that time. Ids only rise, so a name whose
 *     object has a higher id belongs to a namesake of the object that the caller meant
 * @param lastObjectId likewise, for tenants, modules and subscriptions
 * @param didStreamExist whether a deploy's stream existed then, so that it must not create one
 * @param didModuleExist likewise, for its module
 */
public record ChangeId(
    long nonce,
    long position,
    int lastStreamId,
    int lastObjectId,
    boolean didStreamExist,
    boolean didModuleExist) {
  public ChangeId(long nonce, long position, int lastStreamId, int lastObjectId) {
    this(nonce, position, lastStreamId, lastObjectId, false, false);
  }

  public ChangeId withNonce(long newNonce) {
    return new ChangeId(
        newNonce, position, lastStreamId, lastObjectId, didStreamExist, didModuleExist);
  }

  /** Returns this id for a change that must create no stream or module. */
  public ChangeId withExistingTarget() {
    return new ChangeId(nonce, position, lastStreamId, lastObjectId, true, true);
  }

  /** Returns this id for the objects that had the change's names when {@code first} was issued. */
  public ChangeId withTargetsOf(ChangeId first) {
    return new ChangeId(
        nonce,
        position,
        first.lastStreamId,
        first.lastObjectId,
        first.didStreamExist,
        first.didModuleExist);
  }
}
